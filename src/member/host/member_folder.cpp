#include <absl/time/clock.h>
#include <sys/stat.h>

#include <fstream>

#include "host/folder.h"
#include "service/clerks/restore.h"
#include "service/folder/backup_folder.h"
#include "service/folder/seed_file.h"

namespace pledger::host {
namespace {

namespace fs = std::filesystem;
using service::kSeedFile;
using service::kStoreFile;

// Its new name has a dot, and so is no label.
Result<> set_aside(const fs::path& folder) {
  if (std::error_code unknown; !fs::exists(folder, unknown) && !unknown) return {};
  const std::string now = service::backup_name(absl::ToUnixMillis(absl::Now()));
  return rename_durably(folder, fs::path(folder).concat(".until-" + now));
}

Result<std::vector<fs::path>> newest_first(const fs::path& backups) {
  std::vector<fs::path> folders;
  if (backups.empty()) return folders;
  std::error_code error;
  // A place that is not mounted must not pass for a member with no backups.
  if (!fs::exists(backups.parent_path().parent_path() / kSeedFile, error))
    return fail("storage", "the backup folder has none of this host's backups; is it mounted?");
  if (!fs::exists(backups, error) && !error) return folders;
  for (fs::directory_iterator entry(backups, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    if (!entry->path().filename().string().starts_with('.')) folders.push_back(entry->path());
  }
  if (error) return fail("storage", "cannot read " + backups.string() + ": " + error.message());
  std::ranges::sort(folders, std::greater());
  return folders;
}

}  // namespace

MemberFolder::MemberFolder(const Config& config, const notes::Seed& host_seed,
                           const std::string& label)
    : host_seed_(host_seed), own_(config.common.data / kMembersFolder / label) {
  PLEDGER_CHECK(check_label(label).has_value());
  const fs::path& place = config.common.backups.folder;
  if (!place.empty()) backups_ = place / kMembersFolder / label;
}

bool MemberFolder::exists() const {
  std::error_code unknown;
  return fs::exists(own_, unknown) || unknown;
}

Result<> MemberFolder::create(const notes::Seed& seed, const service::Repair& administrator,
                              const fs::path& store) const {
  if (exists()) return fail("name_taken", "a member has this label already");
  return install(seed, store, &administrator).map([this] { set(Flag::changed); });
}

Result<> MemberFolder::fill(const fs::path& data, const notes::Seed& seed, const fs::path& store,
                            const service::Repair* repair) const {
  // Backups are known for the member's own by this file's very bytes.
  const std::string text = notes::export_seed(seed);
  const fs::path earlier = store.parent_path() / kSeedFile;
  const auto never = [] { return false; };
  PLEDGER_TRY(!store.empty() && read_sealed(earlier, host_seed_) == to_bytes(as_bytes(text))
                  ? copy_large_file(earlier, data / kSeedFile, Access::owner_only, never)
                  : write_sealed(data / kSeedFile, host_seed_, as_bytes(text)));
  if (!store.empty()) {
    PLEDGER_TRY(copy_large_file(store, data / kStoreFile, Access::owner_only, never));
    PLEDGER_TRY(service::check_backups_store(data, seed));
  }
  if (repair == nullptr) return {};
  return service::open_storage(data, seed).and_then([&](const auto& storage) {
    const bool is_new = store.empty() && !repair->is_restore;
    return service::Restore::reset_administrator(
        *storage, *repair, is_new ? "made this wallet" : service::AuditTrail::kResetAdministrator);
  });
}

Result<> MemberFolder::install(const notes::Seed& seed, const fs::path& store,
                               const service::Repair* repair) const {
  MemberFolder staged = *this;
  staged.own_.concat(".new");
  std::error_code reported_by_fill;
  fs::remove_all(staged.own_, reported_by_fill);
  const Result<> filled = fill(staged.data(), seed, store, repair).and_then([&] {
    // A backup may hold requests that were pending.
    return store.empty() ? Result<>() : write_file(staged.file_of(Flag::awake), {});
  });
  if (!filled) fs::remove_all(staged.own_, reported_by_fill);
  PLEDGER_TRY(filled);
  PLEDGER_TRY(set_aside(own_));
  return rename_durably(staged.own_, own_);
}

Result<bool> MemberFolder::restore() const {
  const auto backups = newest_first(backups_);
  PLEDGER_TRY(backups);
  Result<notes::Seed> seed = read_seed();
  for (const fs::path& backup : *backups) {
    if (seed) break;
    seed = read_sealed(backup / kSeedFile, host_seed_).and_then([](const Bytes& text) {
      return notes::import_seed(as_text(text));
    });
  }
  PLEDGER_TRY(seed);
  for (const fs::path& backup : *backups) {
    if (service::check_backups_store(backup, *seed))
      return install(*seed, backup / kStoreFile, nullptr).map([] { return true; });
  }
  const service::Repair with_no_credentials{
      .administrator = service::Clerk{.name = service::kFirstAdministrator,
                                      .roles = {service::Role::administer}},
      .is_restore = true};
  return install(*seed, {}, &with_no_credentials).map([] { return false; });
}

Result<> MemberFolder::remove() const {
  if (!backups_.empty()) PLEDGER_TRY(set_aside(backups_));
  return set_aside(own_);
}

Result<notes::Seed> MemberFolder::read_seed() const {
  return read_sealed(data() / kSeedFile, host_seed_).and_then([](const Bytes& text) {
    return notes::import_seed(as_text(text));
  });
}

Result<std::shared_ptr<wallet::Storage>> MemberFolder::open_store(const notes::Seed& seed) const {
  PLEDGER_TRY(service::check_store_is_there(data()));
  const wallet::Keeping keeping{.is_one_of_many = true,
                                .was_closed_cleanly = !set_at_ms(Flag::awake)};
  set(Flag::awake);
  if (!set_at_ms(Flag::awake)) return fail("storage", "cannot write in " + data().string());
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

fs::path MemberFolder::file_of(Flag flag) const {
  constexpr std::array kNames{"awake", "changed", "backed-up"};
  return data() / kNames.at(static_cast<size_t>(flag));
}

// A new flag takes no descriptor, so a lack of those loses none.
void MemberFolder::set(Flag flag) const {
  const fs::path file = file_of(flag);
  if (::mknod(file.c_str(), S_IFREG | S_IRUSR | S_IWUSR, 0) != 0) const std::ofstream made(file);
}

void MemberFolder::clear(Flag flag) const {
  std::error_code costs_only_work;
  fs::remove(file_of(flag), costs_only_work);
}

std::optional<uint64_t> MemberFolder::set_at_ms(Flag flag) const {
  std::error_code missing;
  const auto time = fs::last_write_time(file_of(flag), missing);
  if (missing) return std::nullopt;
  return std::chrono::file_clock::to_sys(time).time_since_epoch() / std::chrono::milliseconds(1);
}

}  // namespace pledger::host
