#include "service/folder/passphrase_change.h"

#include <fcntl.h>

#include "base/descriptor.h"
#include "base/files.h"
#include "crypto/hash.h"
#include "service/folder/seed_file.h"

namespace pledger::service {
namespace {

namespace fs = std::filesystem;

// Without those of a folder that does not exist.
Result<std::vector<fs::path>> entries_in(const fs::path& folder) {
  std::vector<fs::path> entries;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    entries.push_back(entry->path());
  }
  if (!error || error == std::errc::no_such_file_or_directory) return entries;
  return fail("io", "cannot read " + folder.string() + ": " + error.message());
}

// One that runs would go on making backups under the old passphrase. It locks its stores.
Result<> check_is_stopped(const fs::path& data) {
  const auto files = entries_in(data);
  PLEDGER_TRY(files);
  for (const fs::path& file : *files) {
    if (file.extension() != ".db") continue;
    const Descriptor store(::open(file.c_str(), O_RDONLY | O_CLOEXEC));
    struct flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET};
    if (::fcntl(store.get(), F_GETLK, &lock) == 0 && lock.l_type != F_UNLCK) {
      return fail("in_use", "it is running: stop it before you change its passphrase");
    }
  }
  return {};
}

// A wallet's backups each have the seed, and a host's have it once, at their top.
Result<std::vector<fs::path>> copies_in_backups(const Config& config, const Bytes& sealed) {
  const fs::path& place = config.backups.folder;
  if (std::error_code missing; !place.empty() && !fs::is_directory(place, missing)) {
    return fail("storage",
                place.string() + " is missing, so its backups would keep the old passphrase");
  }
  std::vector<fs::path> copies;
  for (const fs::path& top : {config.data / "backups", place}) {
    if (top.empty()) continue;
    auto folders = entries_in(top);
    PLEDGER_TRY(folders);
    folders->push_back(top);
    for (const fs::path& folder : *folders) {
      if (read_file(folder / kSeedFile) == sealed) copies.push_back(folder / kSeedFile);
    }
  }
  return copies;
}

// A seed that is newer than its store would make that look like a backup of release 0.1.
Result<> replace_keeping_time(const fs::path& file, const Bytes& sealed) {
  std::error_code unknown;
  const auto time = fs::last_write_time(file, unknown);
  PLEDGER_TRY(write_file(file, sealed, Access::owner_only));
  if (!unknown) fs::last_write_time(file, time, unknown);
  return {};
}

}  // namespace

Result<size_t> change_passphrase(const Config& config, const passphrase::Source& old) {
  PLEDGER_TRY(check_user_owns(config));
  PLEDGER_TRY(check_is_stopped(config.data));
  const Result<std::string> next = passphrase::read_to_seal(passphrase_of(config));
  PLEDGER_TRY(next);
  Config before = config;
  std::tie(before.passphrase_file, before.passphrase_command) = std::tie(old.file, old.command);
  const Result<OpenedSeed> opened = open_seed(before);
  if (!opened) return load_seed(config) ? Result<size_t>(0) : fail(opened.error());
  if (opened->passphrase == *next) return 0;

  // A wallet knows its backups by these bytes. So a second run, and the other members of its group,
  // must arrive at the same ones.
  const auto digest = crypto::hash<crypto::KeyBytes>("pledger.seed.next_salt",
                                                     opened->seed.reveal(), opened->sealed);
  passphrase::Salt salt;
  std::copy_n(digest.bytes.begin(), salt.bytes.size(), salt.bytes.begin());
  const Bytes sealed = seal_seed(opened->seed, *next, salt);
  const auto copies = copies_in_backups(config, opened->sealed);
  PLEDGER_TRY(copies);
  for (const fs::path& copy : *copies) PLEDGER_TRY(replace_keeping_time(copy, sealed));
  // Last, since only the old bytes show which backups are left to do.
  return replace_keeping_time(config.data / kSeedFile, sealed).map([&] { return copies->size(); });
}

}  // namespace pledger::service
