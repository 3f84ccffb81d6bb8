#include "host/backup_place.h"

#include "service/folder/seed_file.h"

namespace pledger::host {
namespace {

namespace fs = std::filesystem;

Result<> make_equal(const fs::path& file, const Bytes& own) {
  if (own.empty() || read_file(file) == own) return {};
  return write_file(file, own, Access::owner_only);
}

}  // namespace

// The place itself is never made, since a missing one is probably a disk that is not mounted.
Result<bool> BackupPlace::may_write() const {
  if (std::error_code missing; !fs::is_directory(top(), missing))
    return fail("storage", top().string() + " is missing");
  const auto seed = read_if_there(top() / service::kSeedFile);
  const auto sealed = read_if_there(top() / kEndingsFile);
  PLEDGER_TRY(seed);
  PLEDGER_TRY(sealed);
  // Either file shows whose the place is, so the other may be damaged.
  const std::optional<Bytes> content = *sealed ? unseal(host_seed_, **sealed) : std::nullopt;
  if (!content) {
    if (seed->value_or(files_.seed) == files_.seed) return !*seed || !may_be_rehearsal_;
    return fail("storage", top().string() + " has the backups of another host");
  }
  const auto there = decode<Endings>(*content);
  PLEDGER_TRY(there);
  if (there->rebuilt_ms == endings_->rebuilt_ms) return true;
  if (there->rebuilt_ms < endings_->rebuilt_ms) return !may_be_rehearsal_;
  return fail("storage",
              "a host that was rebuilt from this one has taken its backup folder over. Stop this "
              "one or, if the other was a trial, stop that and remove " +
                  (top() / kEndingsFile).string());
}

Result<BackupPlace::Found> BackupPlace::update_own_files() const {
  const Result<bool> writes = may_write();
  PLEDGER_TRY(writes);
  if (!*writes) return Found{.is_left_alone = true};
  std::error_code costs_only_work;
  const Found found{!fs::exists(top() / service::kSeedFile, costs_only_work),
                    fs::exists(top() / kMailFile, costs_only_work)};
  // Before the seed, so that a rebuild from a half-filled place names each member that it lacks.
  if (found.was_empty) {
    const auto labels = labels_in(config_.common.data);
    PLEDGER_TRY(labels);
    for (const std::string& label : *labels)
      PLEDGER_TRY(make_folders(top() / kMembersFolder / label));
  }
  PLEDGER_TRY(make_equal(top() / kEndingsFile, *files_.endings));
  PLEDGER_TRY(make_equal(top() / kInvitationsFile, *files_.invitations));
  PLEDGER_TRY(make_equal(top() / service::kSeedFile, files_.seed));
  for (const Endings::Wallet& removed : endings_->removed) {
    const MemberFolder folder(config_, host_seed_, removed.label);
    if (!folder.exists()) PLEDGER_TRY(folder.set_backups_aside());
  }
  return found;
}

Result<BackupPlace::Sighting> BackupPlace::look_for(const Account& account,
                                                    const Sighting& known) const {
  const Result<bool> writes = may_write();
  PLEDGER_TRY(writes);
  const MemberFolder& folder = account.folder;
  if (*writes && endings_->has_label(account.label))
    PLEDGER_TRY(folder.set_aside_backups_of(*endings_));
  const auto all = folder.list_backups();
  PLEDGER_TRY(all);
  if (all->empty() && *writes) PLEDGER_TRY(make_folders(folder.backups()));
  if (all->empty()) return std::nullopt;
  // It may be the only copy of that seed, as when this host is an old image.
  const auto last = MemberSeed::read(all->front(), host_seed_);
  PLEDGER_TRY(last);
  if (*last && (*last)->seed.reveal() != account.seed.reveal()) {
    return fail("storage",
                all->front().string() + " has another seed than this member; move it away");
  }
  const bool is_own = *last && (*last)->sealed == account.sealed_seed;
  if (!is_own) return std::nullopt;
  return service::BackupFolder(folder.backups(), account.sealed_seed)
      .last_if_whole(account.seed, known);
}

}  // namespace pledger::host
