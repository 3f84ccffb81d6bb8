// What the host does in its backup folder. Every call blocks, for ever if the mount hangs, so a
// copy of this class owns all that it uses.
#pragma once

#include "host/account.h"
#include "host/invitations.h"

namespace pledger::host {

class BackupPlace {
 public:
  using Sighting = std::optional<service::BackupFolder::Sighting>;
  // The host's own files as it has them in memory. An empty one does not exist.
  struct OwnFiles {
    Bytes seed;
    std::shared_ptr<const Bytes> invitations;
    std::shared_ptr<const Bytes> endings;
  };
  // What the place has and the host lacks, as when the host's disk is an old image.
  struct News {
    std::vector<Endings::Wallet> removals;
    std::optional<InvitationList> invitations;
    std::vector<std::string> members;

    bool empty() const { return removals.empty() && !invitations && members.empty(); }
  };
  struct Found {
    bool was_empty = false;
    bool has_mail = false;
    bool is_left_alone = false;
    News news{};
    std::map<std::string, Bytes> in_doubt{};  // As Roster has it.
    bool is_behind =
        false;  // It lacks a removal or an invitation, which only one that is left alone can.
  };

  struct Doubts {
    bool may_be_rehearsal = false;  // It then only reads a place that the host before it wrote.
    bool may_be_image = false;      // It then fills no empty place, which would vouch for it later.
  };

  BackupPlace(Config config, DataFolder data, const notes::Seed& host_seed, OwnFiles files,
              std::shared_ptr<const Endings> endings, Doubts doubts)
      : config_(std::move(config)),
        data_(std::move(data)),
        host_seed_(host_seed),
        files_(std::move(files)),
        endings_(std::move(endings)),
        doubts_(doubts) {}

  // Brings the host's own files there up to date, and sets removed members' backups aside. It
  // writes over no file that has news.
  Result<Found> update_own_files() const;
  // The backup that a rebuild would try first, if that is the member's and whole. Unless this
  // fails, the place is ready for another.
  Result<Sighting> look_for(const Account& account, const Sighting& known) const;

 private:
  const std::filesystem::path& top() const { return config_.common.backups.folder; }
  // Fails if the place is missing, or is a stranger's or a successor's.
  Result<bool> may_write() const;
  // The content of the place's copy of a file, unless that is missing, damaged or equal to `own`.
  Result<std::optional<Bytes>> read_if_other(const char* name, const Bytes& own) const;
  Result<bool> lacks_own_changes() const;
  Result<std::vector<Endings::Wallet>> unknown_removals() const;
  Result<std::optional<InvitationList>> unknown_invitations() const;
  Result<bool> has_rival_of(const std::string& label) const;
  Result<std::vector<std::string>> labels_only_there() const;
  // Of those, sets the removed ones aside and adds the others to `found`.
  Result<> sort_out_absent_members(Found& found) const;

  Config config_;
  DataFolder data_;
  notes::Seed host_seed_;
  OwnFiles files_;
  std::shared_ptr<const Endings> endings_;
  Doubts doubts_;
};

}  // namespace pledger::host
