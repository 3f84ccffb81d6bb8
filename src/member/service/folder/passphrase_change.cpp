#include "service/folder/passphrase_change.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <map>

#include "base/descriptor.h"
#include "base/files.h"
#include "crypto/hash.h"
#include "service/folder/backup_folder.h"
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

// The folders that have a seed, by its bytes. Those that this user may not read have none.
using Copies = std::map<Bytes, std::vector<fs::path>>;

// A wallet's backups each have the seed, and a host's have it once, at their top.
Result<Copies> copies_in(const fs::path& top) {
  auto folders = entries_in(top);
  PLEDGER_TRY(folders);
  folders->push_back(top);
  Copies copies;
  for (const fs::path& folder : *folders) {
    const fs::path file = folder / kSeedFile;
    const int refusal = ::access(file.c_str(), R_OK) == 0 ? 0 : errno;
    if (refusal == ENOENT || refusal == ENOTDIR) continue;
    const Result<Bytes> sealed = refusal == EACCES ? Bytes() : read_file(file);
    if (!sealed) {
      return fail("storage", sealed.error().message +
                                 ". Nothing was changed. Run this again, and move that backup away "
                                 "if it never reads");
    }
    copies[*sealed].push_back(folder);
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

// A wallet knows its backups by these bytes. So a second run, and the other members of its group,
// must arrive at the same ones.
Bytes sealed_again(const OpenedSeed& opened, const std::string& next) {
  const auto digest =
      crypto::hash<crypto::KeyBytes>("pledger.seed.next_salt", opened.seed.reveal(), opened.sealed);
  passphrase::Salt salt;
  std::copy_n(digest.bytes.begin(), salt.bytes.size(), salt.bytes.begin());
  return seal_seed(opened.seed, next, salt);
}

// A change of passphrase keeps this time. It is UINT64_MAX if it is not known.
uint64_t time_of_sealing(const fs::path& data) {
  struct stat seed{};
  if (::stat((data / kSeedFile).c_str(), &seed) != 0) return UINT64_MAX;
  return seed.st_mtim.tv_sec * uint64_t{1000} + seed.st_mtim.tv_nsec / 1'000'000;
}

// What is to be written, and what is left alone.
class Plan {
 public:
  // The new passphrase is the first.
  Plan(std::vector<std::string> passphrases, const OpenedSeed& own)
      : passphrases_(std::move(passphrases)), own_(own) {}

  // Says whether any of them has this seed. `sealed_ms` is given for a place that may be shared.
  bool add(const Copies& copies, std::optional<uint64_t> sealed_ms = {}) {
    const auto is_newer = [&](const fs::path& folder) {
      return time_of_backup(folder.filename()).value_or(0) > sealed_ms;
    };
    bool has_own = false;
    for (const auto& [sealed, folders] : copies) {
      const Result<OpenedSeed> opened = unseal_seed(sealed, passphrases_);
      if (!opened) std::ranges::copy(folders, std::back_inserter(change.closed));
      if (!opened || opened->seed.reveal() != own_.seed.reveal()) continue;
      has_own = true;
      if (opened->passphrase == passphrases_.front()) continue;
      const Bytes next = sealed_again(*opened, passphrases_.front());
      const bool is_own = !sealed_ms || sealed == own_.sealed || next == own_.sealed;
      if (!is_own && std::ranges::any_of(folders, is_newer)) {
        std::ranges::copy(folders, std::back_inserter(change.of_other_copies));
        continue;
      }
      std::ranges::copy(folders,
                        std::back_inserter(is_own ? change.changed : change.changed_in_doubt));
      for (const fs::path& folder : folders) writes.emplace_back(folder / kSeedFile, next);
    }
    return has_own;
  }

  std::vector<std::pair<fs::path, Bytes>> writes;
  PassphraseChange change;

 private:
  std::vector<std::string> passphrases_;
  const OpenedSeed& own_;
};

}  // namespace

Result<PassphraseChange> change_passphrase(const Config& config, const passphrase::Source& old) {
  PLEDGER_TRY(check_user_owns(config));
  PLEDGER_TRY(check_is_stopped(config.data));
  const Result<std::string> next = passphrase::read_to_seal(passphrase_of(config));
  PLEDGER_TRY(next);
  auto passphrases = spellings_of(old);
  PLEDGER_TRY(passphrases);
  passphrases->insert(passphrases->begin(), *next);
  const auto own = read_sealed_seed(config).and_then(
      [&](const Bytes& sealed) { return unseal_seed(sealed, *passphrases); });
  if (!own && own.error().code == "wrong_passphrase") return fail(wrong_passphrase(config, old));
  PLEDGER_TRY(own);

  Plan plan(*passphrases, *own);
  PLEDGER_TRY(copies_in(config.data / "backups").map([&](const Copies& all) { plan.add(all); }));
  if (const fs::path& place = config.backups.folder; !place.empty()) {
    const Result<Copies> copies = copies_in(place);
    PLEDGER_TRY(copies);
    if (!plan.add(*copies, time_of_sealing(config.data))) {
      return fail("storage",
                  place.string() +
                      " has no backup of this seed, so it may not be mounted. Nothing was changed. "
                      "If it has never had one, leave `backup_folder` empty for this command");
    }
  }
  PassphraseChange change = plan.change;
  plan.add({{own->sealed, {config.data}}});
  for (const auto& [file, sealed] : plan.writes) PLEDGER_TRY(replace_keeping_time(file, sealed));
  return change;
}

}  // namespace pledger::service
