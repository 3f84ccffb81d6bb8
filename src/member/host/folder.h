// A host's files. Its data folder and its backup folder have the same names at the top.
#pragma once

#include "host/config.h"
#include "host/endings.h"
#include "service/clerks/repair.h"
#include "service/client/login.h"

namespace pledger::host {

inline constexpr const char* kConfigFile = "host.toml";
inline constexpr const char* kOperatorLoginFile = "operator.toml";
inline constexpr const char* kOperatorFile = "operator.hash";  // Of the token.
inline constexpr const char* kMailFile = "mail.db";
inline constexpr const char* kInvitationsFile = "invitations.sealed";
inline constexpr const char* kMembersFolder = "members";

// The data folder has this empty file once the backup folder has had the host's own files.
inline constexpr const char* kHasBackupsFile = "has-backups";

// A rebuilt host may be a rehearsal for as long as its data folder has this file, and the file has
// the digest of the host as it is.
inline constexpr const char* kAsRebuiltFile = "as-rebuilt";
Bytes digest_of_host(const Bytes& sealed_invitations, const Bytes& sealed_endings,
                     uint64_t members);

// On one machine. Its lock keeps a second host out of the data folder.
Result<std::shared_ptr<wallet::Storage>> open_mail(const std::filesystem::path& data,
                                                   const notes::Seed& host_seed);
Result<> remove_store(const std::filesystem::path& file);  // With its log and its mark.
// Gives a member's folder a name with `.until-`, if it is there.
Result<> set_folder_aside(const std::filesystem::path& folder);

// If mail.db is damaged, its backup takes its place, or else nothing does. It must not be open.
Result<> replace_damaged_mail(const Config& config, const notes::Seed& host_seed);

// Makes a host's folder. With `from_backups` it has the members of the backup folder, and returns
// a warning for each that is not whole. It may be run again until it has succeeded.
Result<std::vector<std::string>> create_folder(const std::filesystem::path& folder,
                                               const Config& config, bool from_backups);

// Writes kOperatorLoginFile with a new token, which a running host takes at once.
Result<> reset_operator(const std::filesystem::path& folder, const Config& config);
service::Login new_operators_login(const std::filesystem::path& folder, const Config& config);
bool is_operators_token(const DataFolder& data, std::string_view token);

// The labels that have a folder under `top`, which is the data or the backup folder.
Result<std::vector<std::string>> labels_in(const std::filesystem::path& top);

struct MemberSeed {
  notes::Seed seed;
  Bytes sealed;  // Its file's bytes, which stay the same for as long as the host has the member.

  // None if the file in this folder is missing or damaged.
  static Result<std::optional<MemberSeed>> read(const std::filesystem::path& folder,
                                                const notes::Seed& host_seed);
  static Result<std::optional<MemberSeed>> open(const std::optional<Bytes>& sealed,
                                                const notes::Seed& host_seed);
};

// One member's files. Every call blocks, and those that change the store need the wallet closed.
// In a group it is only the leader's, and its changes go through the group's log.
class MemberFolder {
 public:
  struct Restored {
    bool is_from_backup = false;
    std::vector<std::string> passed_over;  // The names of later backups, which are not whole.
  };

  MemberFolder(const Config& config, const notes::Seed& host_seed, const std::string& label,
               DataFolder top = DataFolder());

  std::filesystem::path data() const;  // As a lone wallet's. In a group, a restore changes it.
  std::vector<std::filesystem::path> small_files() const;  // Whether or not each is there.
  const std::filesystem::path& backups() const { return backups_; }  // Empty for none.
  bool exists() const;

  // Whole or not at all. `store` is empty, or names the wallet.db of a backup from that ledger.
  Result<MemberSeed> create(const notes::Seed& seed, const service::Repair& administrator,
                            const std::filesystem::path& store,
                            const ledger::LedgerId& ledger) const;
  // Puts the newest whole backup in the store's place, or else an empty store. What it replaces is
  // set aside. A backup that cannot be read is an error, and changes nothing. Without `seed` it
  // takes the newest that it finds, and fails with `not_found` if there is none, or with `removed`.
  Result<Restored> restore(std::optional<MemberSeed> seed, const Endings& endings) const;
  Result<> set_aside() const;
  // For a start, since a crash may have cut a restore short.
  static Result<> finish_replacements(const std::filesystem::path& data);

  // Whoever's they are, and the last first.
  Result<std::vector<std::filesystem::path>> list_backups() const;
  // The sealed seed in the last backup that is no removed wallet's.
  Result<std::optional<Bytes>> wallet_in_backups(const Endings& endings) const;
  Result<> set_backups_aside() const;
  // Whether its wallet may have been removed by a release that recorded no removals.
  bool are_backups_in_doubt() const;
  Result<> set_backups_in_doubt(bool are_in_doubt) const;
  // `own` is the sealed seed of the wallet that has the label now.
  Result<> set_aside_backups_of(const Endings& endings, const Bytes& own) const;

  Result<std::optional<MemberSeed>> seed_if_whole() const;
  Result<MemberSeed> read_seed() const;
  Result<std::shared_ptr<wallet::Storage>> open_store(const notes::Seed& seed) const;
  uint64_t store_bytes() const;
  // Higher for a wallet that wrote later, before the host started. It may be none for a closed one.
  std::optional<int64_t> last_write() const;

  // The time of the backup that the store last made or came from. It says what to look for, and not
  // that it is there.
  std::optional<uint64_t> last_backup_ms() const;
  Result<> note_last_backup(uint64_t time_ms) const;

  // Empty files. They are not synced, but the store's first sync makes `awake` durable. `busy` only
  // says which of those that were awake a start should open first.
  enum class Flag : uint8_t { awake, changed, restored, busy };
  void set(Flag flag) const;
  void clear(Flag flag) const;
  bool is_set(Flag flag) const;  // Or may be.

 private:
  std::filesystem::path file_of(Flag flag) const;
  // `its` and `own` are the sealed seeds of the backup and of the label's wallet, or empty.
  bool is_of_removed(const std::filesystem::path& backup, const Bytes& its, const Bytes& own,
                     const Endings& endings) const;
  // Makes a folder beside this one, with the seed and any store, and lets `finish` prepare it. If
  // that says true, it takes this one's place.
  Result<bool> install(const MemberSeed& seed, const std::filesystem::path& store,
                       const std::function<Result<bool>(const MemberFolder&)>& finish) const;
  Result<> take_place_of(const MemberFolder& old) const;
  Result<> take_place_in_group(const MemberFolder& old, const MemberSeed& seed) const;
  Result<> reset_administrator(const notes::Seed& seed, const service::Repair& repair) const;
  Result<bool> restore_from(const std::filesystem::path& backup, const MemberSeed& seed) const;

  notes::Seed host_seed_;
  std::string label_;
  DataFolder top_;
  std::filesystem::path own_;
  std::filesystem::path backups_;
};

}  // namespace pledger::host
