#include "store/new_folder.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>

#include "base/check.h"
#include "base/descriptor.h"
#include "base/files.h"

namespace pledger::store {
namespace {

// These two return false, with `errno` set, if they fail.
bool take_owner_and_mode(int from, int to) {
  struct stat status{};
  if (::fstat(from, &status) != 0) return false;
  return ::fchown(to, status.st_uid, status.st_gid) == 0 && ::fchmod(to, status.st_mode) == 0;
}

bool fill_folder(int from, int to, std::span<const std::string> sound,
                 std::span<const std::string> ruined) {
  for (const std::string& name : sound) {
    if (::linkat(from, name.c_str(), to, name.c_str(), 0) != 0) return false;
  }
  for (const std::string& name : ruined) {
    const Descriptor file(::openat(to, name.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0640));
    if (file.get() < 0) return false;
  }
  return ::fsync(to) == 0;
}

}  // namespace

Result<std::filesystem::path> renew_folder(const std::filesystem::path& folder, int descriptor,
                                           std::span<const std::string> sound,
                                           std::span<const std::string> ruined) {
  std::error_code error;
  const std::filesystem::path place = std::filesystem::canonical(folder, error);
  std::filesystem::path aside;
  for (int number = 1; !error && (aside.empty() || exists(aside, error)); ++number) {
    aside = fmt::format("{}.damaged-{}", place.string(), number);
  }
  if (error || !create_directory(aside, error)) return fail(kFolderKept, error.message());

  const Descriptor renewed(::open(aside.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (renewed.get() < 0 || ::flock(renewed.get(), LOCK_EX | LOCK_NB) != 0 ||
      !take_owner_and_mode(descriptor, renewed.get()) ||
      !fill_folder(descriptor, renewed.get(), sound, ruined) ||
      ::renameat2(AT_FDCWD, aside.c_str(), AT_FDCWD, place.c_str(), RENAME_EXCHANGE) != 0) {
    const std::string reason = std::generic_category().message(errno);
    std::filesystem::remove_all(aside, error);
    return fail(kFolderKept, reason);
  }
  PLEDGER_CHECK(::dup3(renewed.get(), descriptor, O_CLOEXEC) == descriptor);
  PLEDGER_TRY(sync_folder_of(place));
  for (const std::string& name : sound) std::filesystem::remove(aside / name, error);
  return aside;
}

}  // namespace pledger::store
