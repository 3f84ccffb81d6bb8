#include <absl/time/clock.h>
#include <fcntl.h>

#include "base/file_errors.h"
#include "host/folder.h"
#include "host/register.h"
#include "service/clerks/restore.h"
#include "service/folder/backup_folder.h"
#include "service/folder/seed_file.h"
#include "wallet/store/leftover_log.h"

namespace pledger::host {
namespace {

namespace fs = std::filesystem;
using service::kSeedFile;
using service::kStoreFile;

constexpr const char* kLastBackupFile = "backed-up";
constexpr const char* kInDoubtFile = "in-doubt";
constexpr const char* kSuccessorEnding = ".next";  // Of a whole folder that is to take a place.

constexpr std::array kFlagFiles{"awake", "changed", "restored", "busy"};
constexpr size_t kImportedAtOnce = 1 << 20;

// It has a dot, and so is no label.
fs::path name_aside(const fs::path& folder) {
  return fs::path(folder).replace_extension(".until-" +
                                            service::backup_name(absl::ToUnixMillis(absl::Now())));
}

bool is_missing(const fs::path& path) {
  std::error_code unknown;
  return !fs::exists(path, unknown) && !unknown;
}

}  // namespace

Result<> set_folder_aside(const fs::path& folder) {
  return is_missing(folder) ? Result<>() : rename_durably(folder, name_aside(folder));
}

Result<std::optional<MemberSeed>> MemberSeed::read(const fs::path& folder,
                                                   const notes::Seed& host_seed) {
  return read_if_there(folder / kSeedFile).and_then([&](const auto& sealed) {
    return open(sealed, host_seed);
  });
}

Result<std::optional<MemberSeed>> MemberSeed::open(const std::optional<Bytes>& sealed,
                                                   const notes::Seed& host_seed) {
  const std::optional<Bytes> text = sealed ? unseal(host_seed, *sealed) : std::nullopt;
  if (!text) return std::nullopt;
  return notes::import_seed(as_text(*text)).map([&](const notes::Seed& seed) {
    return std::optional(MemberSeed{seed, *sealed});
  });
}

MemberFolder::MemberFolder(const Config& config, const notes::Seed& host_seed,
                           const std::string& label, DataFolder top)
    : host_seed_(host_seed),
      label_(label),
      top_(std::move(top)),
      own_(config.common.data / kMembersFolder / label) {
  PLEDGER_CHECK(check_label(label).has_value());
  const fs::path& place = config.common.backups.folder;
  if (!place.empty()) backups_ = place / kMembersFolder / label;
}

fs::path MemberFolder::data() const {
  const auto placement =
      top_.of_group() != nullptr ? top_.of_group()->placement_of(label_) : std::nullopt;
  return placement ? (top_.root() / placement->file).parent_path() : own_ / "data";
}

std::vector<fs::path> MemberFolder::small_files() const {
  std::vector<fs::path> files{own_ / "data" / kSeedFile, own_ / "data" / kLastBackupFile};
  for (const char* flag : kFlagFiles) files.push_back(own_ / "data" / flag);
  return files;
}

bool MemberFolder::exists() const {
  const Register* group = top_.of_group();
  return group != nullptr ? group->placement_of(label_).has_value() : !is_missing(own_);
}

Result<MemberSeed> MemberFolder::create(const notes::Seed& seed,
                                        const service::Repair& administrator, const fs::path& store,
                                        const ledger::LedgerId& ledger) const {
  if (exists()) return fail("name_taken", "a member has this label already");
  MemberSeed made{seed, seal(host_seed_, as_bytes(notes::export_seed(seed)))};
  PLEDGER_TRY(install(made, store, [&](const MemberFolder& staged) -> Result<bool> {
    if (!store.empty()) {
      PLEDGER_TRY(service::check_backups_store(staged.data(), seed));
      PLEDGER_TRY(service::check_backups_ledger(staged.data(), seed, ledger));
    }
    PLEDGER_TRY(staged.reset_administrator(seed, administrator));
    return true;
  }));
  return made;
}

Result<> MemberFolder::reset_administrator(const notes::Seed& seed,
                                           const service::Repair& repair) const {
  if (repair.is_restore) set(Flag::restored);
  return service::open_storage(data(), seed).and_then([&](const auto& storage) {
    return service::Restore::reset_administrator(
        *storage, repair,
        repair.is_restore ? service::AuditTrail::kResetAdministrator : "made this wallet");
  });
}

Result<bool> MemberFolder::install(
    const MemberSeed& seed, const fs::path& store,
    const std::function<Result<bool>(const MemberFolder&)>& finish) const {
  MemberFolder staged = *this;
  staged.own_.concat(".new");
  staged.top_ = DataFolder();
  const auto stage = [&]() -> Result<bool> {
    PLEDGER_TRY(write_file(staged.data() / kSeedFile, seed.sealed, Access::owner_only));
    if (!store.empty()) {
      PLEDGER_TRY(copy_large_file(store, staged.data() / kStoreFile, Access::owner_only,
                                  [] { return false; }));
      // A backup may hold requests that were pending.
      PLEDGER_TRY(write_file(staged.file_of(Flag::awake), {}));
    }
    Result<bool> is_fit = finish(staged);
    if (!is_fit.value_or(false)) return is_fit;
    PLEDGER_TRY(top_.of_group() != nullptr ? staged.take_place_in_group(*this, seed)
                                           : staged.take_place_of(*this));
    return true;
  };
  std::error_code reported_by_stage;
  fs::remove_all(staged.own_, reported_by_stage);
  Result<bool> is_installed = stage();
  fs::remove_all(staged.own_, reported_by_stage);
  return is_installed;
}

// The two change places in one step, so that no crash leaves the label without a folder. A file
// system that cannot do that, such as NFS, takes two steps, which the next start can finish.
Result<> MemberFolder::take_place_of(const MemberFolder& old) const {
  if (!old.exists()) return rename_durably(own_, old.own_);
  const fs::path aside = name_aside(old.own_);
  PLEDGER_TRY(rename_durably(own_, aside));
  if (::renameat2(AT_FDCWD, aside.c_str(), AT_FDCWD, old.own_.c_str(), RENAME_EXCHANGE) == 0)
    return sync_folder_of(old.own_);
  const bool is_unsupported = errno == EINVAL || errno == ENOSYS || errno == EOPNOTSUPP;
  const Result<> failure = io_error("replace", old.own_);
  const fs::path next = fs::path(old.own_).concat(kSuccessorEnding);
  std::error_code reported_by_rename;
  fs::remove_all(next, reported_by_rename);
  Result<> has_room =
      is_unsupported
          ? rename_durably(aside, next).and_then([&] { return rename_durably(old.own_, aside); })
          : failure;
  if (has_room) return rename_durably(next, old.own_);
  // The new folder has a copy of the seed, and must not stay.
  if (old.exists()) {
    for (const fs::path& staged : {aside, next}) fs::remove_all(staged, reported_by_rename);
  }
  return has_room;
}

Result<> MemberFolder::take_place_in_group(const MemberFolder& old, const MemberSeed& seed) const {
  const std::vector<fs::path> from = small_files();
  const std::vector<fs::path> to = old.small_files();
  Register::Files files;
  for (size_t index = 0; index < from.size(); ++index) {
    auto content = read_if_there(from[index]);
    PLEDGER_TRY(content);
    files[old.top_.name_of(to[index])] = std::move(*content);
  }
  return old.top_.of_group()->import(
      label_, seed.sealed,
      [&](const auto& take) {
        return service::read_whole_store(data(), seed.seed, kImportedAtOnce, take);
      },
      files);
}

Result<> MemberFolder::finish_replacements(const fs::path& data) {
  std::vector<fs::path> successors;
  std::error_code error;
  for (fs::directory_iterator entry(data / kMembersFolder, error);
       !error && entry != fs::directory_iterator(); entry.increment(error)) {
    if (entry->path().extension() == kSuccessorEnding) successors.push_back(entry->path());
  }
  for (const fs::path& next : successors) {
    const fs::path own = fs::path(next).replace_extension();
    if (is_missing(own)) PLEDGER_TRY(rename_durably(next, own));
    fs::remove_all(next, error);
  }
  return {};
}

Result<MemberFolder::Restored> MemberFolder::restore(std::optional<MemberSeed> seed,
                                                     const Endings& endings) const {
  const auto all = list_backups();
  PLEDGER_TRY(all);
  std::vector<fs::path> backups;
  for (const fs::path& backup : *all) {
    const auto its = MemberSeed::read(backup, host_seed_);
    PLEDGER_TRY(its);
    if (is_of_removed(backup, *its ? (*its)->sealed : Bytes(), seed ? seed->sealed : Bytes(),
                      endings))
      continue;
    if (*its && !seed) seed.emplace(**its);
    backups.push_back(backup);
  }
  if (!seed && backups.empty() && !all->empty()) return fail("removed", "it has been removed");
  if (!seed) return fail("not_found", "no backup has its seed");
  Restored restored;
  for (const fs::path& backup : backups) {
    const Result<bool> is_whole = restore_from(backup, *seed);
    PLEDGER_TRY(is_whole);
    restored.is_from_backup = *is_whole;
    if (*is_whole) return restored;
    restored.passed_over.push_back(backup.filename());
  }
  const service::Repair with_no_credentials{
      .administrator = service::Clerk{.name = service::kFirstAdministrator,
                                      .roles = {service::Role::administer}},
      .is_restore = true};
  PLEDGER_TRY(install(*seed, {}, [&](const MemberFolder& staged) {
    return staged.reset_administrator(seed->seed, with_no_credentials).map([] { return true; });
  }));
  return restored;
}

// It is copied first, so that a failed read of the backup folder is an error, and not damage. The
// copy gets a second check for the same reason.
Result<bool> MemberFolder::restore_from(const fs::path& backup, const MemberSeed& seed) const {
  if (is_missing(backup / kStoreFile) && !is_missing(backup)) return false;
  return install(seed, backup / kStoreFile, [&](const MemberFolder& staged) -> Result<bool> {
    const auto check = [&] { return service::check_backups_store(staged.data(), seed.seed); };
    if (!service::passes_in_two_tries(check)) return false;
    staged.set(Flag::restored);
    PLEDGER_TRY(service::open_storage(staged.data(), seed.seed).and_then([&](const auto& storage) {
      return service::AuditTrail::add(
          *storage, {service::EventType::wallet_restored},
          "restored this wallet from the backup " + backup.filename().string());
    }));
    PLEDGER_TRY(staged.note_last_backup(service::time_of_backup(backup.filename()).value()));
    return true;
  });
}

Result<> MemberFolder::set_aside() const {
  if (top_.of_group() == nullptr) return set_folder_aside(own_);
  Register::Files none;
  for (const fs::path& file : small_files()) none[top_.name_of(file)] = std::nullopt;
  return top_.of_group()->remove(label_, none);
}

Result<std::vector<fs::path>> MemberFolder::list_backups() const {
  std::vector<fs::path> folders;
  if (backups_.empty()) return folders;
  std::error_code error;
  // A place that is not mounted must not pass for a member with no backups.
  if (!fs::exists(backups_.parent_path().parent_path() / kSeedFile, error))
    return fail("storage", "the backup folder has none of this host's backups; is it mounted?");
  if (is_missing(backups_)) return folders;
  for (fs::directory_iterator entry(backups_, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    if (service::time_of_backup(entry->path().filename())) folders.push_back(entry->path());
  }
  if (error) return fail("storage", "cannot read " + backups_.string() + ": " + error.message());
  std::ranges::sort(folders, std::greater());
  return folders;
}

Result<std::optional<Bytes>> MemberFolder::wallet_in_backups(const Endings& endings) const {
  const auto all = list_backups();
  PLEDGER_TRY(all);
  for (const fs::path& backup : *all) {
    const uint64_t time_ms = service::time_of_backup(backup.filename()).value();
    if (endings.has_unnamed_wallet(backups_.filename(), time_ms)) continue;
    const auto its = MemberSeed::read(backup, host_seed_);
    PLEDGER_TRY(its);
    if (*its && !endings.has_wallet((*its)->sealed)) return (*its)->sealed;
  }
  return std::nullopt;
}

Result<> MemberFolder::set_backups_aside() const { return set_folder_aside(backups_); }

bool MemberFolder::are_backups_in_doubt() const { return !is_missing(backups_ / kInDoubtFile); }

Result<> MemberFolder::set_backups_in_doubt(bool are_in_doubt) const {
  if (are_in_doubt) return write_file(backups_ / kInDoubtFile, {});
  std::error_code error;
  fs::remove(backups_ / kInDoubtFile, error);
  return error ? fail("storage", "cannot write in " + backups_.string()) : Result<>();
}

Result<> MemberFolder::set_aside_backups_of(const Endings& endings, const Bytes& own) const {
  const auto all = list_backups();
  PLEDGER_TRY(all);
  const fs::path aside = name_aside(backups_);
  for (const fs::path& backup : *all) {
    const auto sealed = read_if_there(backup / kSeedFile);
    PLEDGER_TRY(sealed);
    if (!is_of_removed(backup, sealed->value_or(Bytes()), own, endings)) continue;
    PLEDGER_TRY(make_folders(aside));
    PLEDGER_TRY(rename_durably(backup, aside / backup.filename()));
  }
  return {};
}

// A wallet whose seed could not be read is known only by its time, and a clock may be set back.
bool MemberFolder::is_of_removed(const fs::path& backup, const Bytes& its, const Bytes& own,
                                 const Endings& endings) const {
  if (endings.has_wallet(its)) return true;
  const uint64_t time_ms = service::time_of_backup(backup.filename()).value();
  return (own.empty() || its != own) && endings.has_unnamed_wallet(backups_.filename(), time_ms);
}

Result<std::optional<MemberSeed>> MemberFolder::seed_if_whole() const {
  return top_.read(own_ / "data" / kSeedFile).and_then([this](const auto& sealed) {
    return MemberSeed::open(sealed, host_seed_);
  });
}

Result<MemberSeed> MemberFolder::read_seed() const {
  const auto seed = seed_if_whole();
  PLEDGER_TRY(seed);
  if (*seed) return **seed;
  return fail("storage", (data() / kSeedFile).string() + " is missing or damaged");
}

std::optional<uint64_t> MemberFolder::last_backup_ms() const {
  const auto name = top_.read(own_ / "data" / kLastBackupFile).value_or(std::nullopt);
  return name ? service::time_of_backup(std::string(as_text(*name))) : std::nullopt;
}

Result<> MemberFolder::note_last_backup(uint64_t time_ms) const {
  return top_.note(own_ / "data" / kLastBackupFile, as_bytes(service::backup_name(time_ms)));
}

Result<std::shared_ptr<wallet::Storage>> MemberFolder::open_store(const notes::Seed& seed) const {
  if (Register* group = top_.of_group()) {
    set(Flag::awake);
    return group->borrow(label_);
  }
  PLEDGER_TRY(service::check_store_is_there(data()));
  const wallet::Keeping keeping{.is_one_of_many = true,
                                .was_closed_cleanly = is_missing(file_of(Flag::awake))};
  set(Flag::awake);
  if (std::error_code unknown; !fs::exists(file_of(Flag::awake), unknown))
    return fail("storage", "cannot write in " + data().string());
  return service::open_existing_storage(data(), seed, keeping);
}

uint64_t MemberFolder::store_bytes() const {
  uint64_t bytes = 0;
  for (const char* suffix : {"", "-wal"}) {
    std::error_code missing;
    const uint64_t size = fs::file_size((data() / kStoreFile).concat(suffix), missing);
    bytes += missing ? 0 : size;
  }
  return bytes;
}

std::optional<int64_t> MemberFolder::last_write() const {
  if (const Register* group = top_.of_group()) return group->last_entry_of(label_);
  std::error_code missing;
  const fs::file_time_type time = fs::last_write_time(wallet::log_of(data() / kStoreFile), missing);
  return missing ? std::nullopt : std::optional(time.time_since_epoch().count());
}

fs::path MemberFolder::file_of(Flag flag) const {
  return own_ / "data" / kFlagFiles.at(static_cast<size_t>(flag));
}

void MemberFolder::set(Flag flag) const { top_.set(file_of(flag)); }
void MemberFolder::clear(Flag flag) const { top_.clear(file_of(flag)); }
bool MemberFolder::is_set(Flag flag) const { return top_.is_set(file_of(flag)); }

}  // namespace pledger::host
