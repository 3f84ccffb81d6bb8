#include "service/folder/backup_folder.h"

#include <absl/time/time.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <ranges>

#include "base/file_errors.h"
#include "base/files.h"
#include "base/settle.h"
#include "ledger/genesis.h"
#include "service/folder/seed_file.h"

namespace pledger::service {
namespace {

namespace fs = std::filesystem;

constexpr const char* kNameFormat = "%E4Y%m%dT%H%M%E3SZ";
// The dot hides it from a shell's `*`, so that nobody restores half a backup.
constexpr std::string_view kPartialPrefix = ".partial-";
// Left free for the wallet's own writes while the copy exists.
constexpr uint64_t kSpareBytes = 64 << 20;

Result<> remove_folder(const fs::path& folder) {
  std::error_code error;
  fs::remove_all(folder, error);
  if (error)
    return fail("io", fmt::format("cannot remove {}: {}", folder.string(), error.message()));
  return {};
}

Result<> copy_files(const fs::path& from, const fs::path& to, const std::stop_token& stop) {
  for (const char* file : {kSeedFile, kStoreFile}) {
    PLEDGER_TRY(copy_large_file(from / file, to / file, Access::owner_only,
                                [&] { return stop.stop_requested(); }));
  }
  return {};
}

// A restore takes the last name, so that must be the backup which was made last, whatever a clock
// once said. `times` are those of the earlier backups, in order, and stay so.
Result<> date_before(const fs::path& place, std::vector<uint64_t>& times, uint64_t newest_ms) {
  uint64_t free_ms = newest_ms;
  for (auto time = times.rbegin(); time != times.rend() && *time > newest_ms; ++time) {
    std::error_code reported_by_rename;
    while (fs::exists(place / backup_name(free_ms), reported_by_rename)) --free_ms;
    PLEDGER_TRY(rename_durably(place / backup_name(*time), place / backup_name(free_ms)));
    *time = free_ms;
  }
  std::ranges::sort(times);
  return {};
}

}  // namespace

std::string backup_name(uint64_t unix_time_ms) {
  return absl::FormatTime(kNameFormat, absl::FromUnixMillis(static_cast<int64_t>(unix_time_ms)),
                          absl::UTCTimeZone());
}

std::optional<uint64_t> time_of_backup(const std::string& name) {
  absl::Time time;
  if (!absl::ParseTime(kNameFormat, name, &time, nullptr)) return std::nullopt;
  const auto unix_time_ms = static_cast<uint64_t>(absl::ToUnixMillis(time));
  return backup_name(unix_time_ms) == name ? std::optional(unix_time_ms) : std::nullopt;
}

Result<> begin_backup(const fs::path& data, ByteView sealed_seed, const fs::path& folder) {
  std::error_code unknown;
  const uint64_t size = fs::file_size(data / kStoreFile, unknown);
  if (!unknown && fs::space(data, unknown).available < size + size / 4 + kSpareBytes) {
    return fail("storage", "the disk of " + data.string() + " has no room for a copy of the store");
  }
  return write_file(folder / kSeedFile, sealed_seed, Access::owner_only)
      .map_error([](const Error& error) { return Error{"storage", error.message}; });
}

bool passes_in_two_tries(const std::function<Result<>()>& check) {
  return check().or_else([&](const Error&) { return check(); }).has_value();
}

Result<> check_restorable(const Config& config, const fs::path& folder) {
  PLEDGER_TRY(check_is_alone(config.data));
  Config restored = config;
  restored.data = folder;
  PLEDGER_TRY(settle_on_disk(folder / kSeedFile));
  const auto seed = load_seed(restored);
  PLEDGER_TRY(seed);
  if (const auto own = load_seed(config); own && own->reveal() != seed->reveal()) {
    return fail("wrong_backup", folder.string() + " has another seed than this wallet");
  }
  PLEDGER_TRY(check_backups_store(folder, *seed));
  // A wallet that has lost its charter names no ledger, as one that has lost its seed names no
  // party.
  if (std::error_code error; !fs::exists(config.charter, error) && !error) return {};
  const auto charter = read_file(config.charter).and_then(ledger::decode_charter);
  PLEDGER_TRY(charter);
  return check_backups_ledger(folder, *seed, id_of(*charter));
}

void Descent::note(uint64_t time_ms, bool has_caught_up) {
  constexpr size_t kMostRemembered = 2000;  // More than a day of failed tries.
  if (has_caught_up) {
    *this = {time_ms, {}};
    return;
  }
  if (later.size() >= kMostRemembered) later.erase(later.begin());
  later.push_back(time_ms);
}

Result<> Descent::check_covers(uint64_t time_ms) const {
  if (time_ms <= sure_ms || std::ranges::count(later, time_ms) > 0) return {};
  return fail("catching_up",
              fmt::format("this store does not know the backup {}, and so may be older. It makes "
                          "none until it has caught up with the ledger",
                          backup_name(time_ms)));
}

Result<std::vector<std::string>> BackupFolder::own_names() const {
  std::vector<std::string> names;
  std::error_code error;
  for (fs::directory_iterator entry(place_, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    const auto other = read_file(entry->path() / kSeedFile);
    if (other == sealed_seed_) names.push_back(entry->path().filename());
  }
  if (error) return fail("io", fmt::format("cannot read {}: {}", place_.string(), error.message()));
  std::ranges::sort(names);
  return names;
}

Result<std::vector<uint64_t>> BackupFolder::times() const {
  const auto names = own_names();
  PLEDGER_TRY(names);
  std::vector<uint64_t> times;
  for (const std::string& name : *names) {
    if (const auto time = time_of_backup(name)) times.push_back(*time);
  }
  return times;
}

Result<std::optional<BackupFolder::Sighting>> BackupFolder::last_if_whole(
    const notes::Seed& seed, const std::optional<Sighting>& known) const {
  const auto all = times();
  PLEDGER_TRY(all);
  if (all->empty()) return std::nullopt;
  const fs::path last = place_ / backup_name(all->back());
  struct stat file{};
  if (::stat((last / kStoreFile).c_str(), &file) != 0) {
    if (errno != ENOENT) return io_error("read", last / kStoreFile);
    return std::nullopt;
  }
  const Sighting seen{all->back(),
                      {static_cast<int64_t>(file.st_dev), static_cast<int64_t>(file.st_ino),
                       file.st_size, file.st_ctim.tv_sec, file.st_ctim.tv_nsec}};
  const auto check = [&] { return check_backups_checksum(last, seed); };
  return seen == known || passes_in_two_tries(check) ? std::optional(seen) : std::nullopt;
}

Result<> BackupFolder::add(const fs::path& source, uint64_t unix_time_ms, size_t kept,
                           const std::stop_token& stop,
                           const std::optional<Descent>& descent) const {
  const auto names = own_names();
  PLEDGER_TRY(names);
  std::vector<uint64_t> others;
  for (const std::string& name : *names) {
    if (name.starts_with(kPartialPrefix)) PLEDGER_TRY(remove_folder(place_ / name));
    if (const auto time = time_of_backup(name)) others.push_back(*time);
  }
  if (descent) {
    for (const uint64_t time_ms : std::views::reverse(others))
      PLEDGER_TRY(descent->check_covers(time_ms));
  }

  const std::string name = backup_name(unix_time_ms);
  const fs::path partial = place_ / fmt::format("{}{}", kPartialPrefix, name);
  Result<> added = copy_files(source, partial, stop).and_then([&] {
    return rename_durably(partial, place_ / name);
  });
  if (!added) {
    (void)remove_folder(partial);  // Otherwise the next backup does.
    return added;
  }
  PLEDGER_TRY(date_before(place_, others, unix_time_ms));
  if (descent) std::erase_if(others, [&](uint64_t time_ms) { return time_ms <= descent->sure_ms; });
  for (size_t oldest = 0; oldest < others.size() && others.size() - oldest >= kept; ++oldest) {
    PLEDGER_TRY(remove_folder(place_ / backup_name(others[oldest])));
  }
  return {};
}

bool BackupFolder::shares_disk_with(const fs::path& data) const {
  struct stat place{};
  struct stat own{};
  return ::stat(place_.c_str(), &place) == 0 && ::stat(data.c_str(), &own) == 0 &&
         place.st_dev == own.st_dev;
}

}  // namespace pledger::service
