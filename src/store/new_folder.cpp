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
#include "store/file_system.h"
#include "store/names.h"

namespace pledger::store {
namespace {

using Path = std::filesystem::path;
using FileNames = std::span<const std::string>;

constexpr const char* kRenewalDraftPrefix = "renewed.draft";
constexpr int kMaxRenewalDrafts = 100;

// As many as can be listed. No inode of theirs is looked at.
std::vector<Path> entries_of(const Path& folder) {
  std::vector<Path> entries;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder, error), end; entry != end;
       entry.increment(error)) {
    entries.push_back(entry->path());
  }
  return entries;
}

// An earlier draft cannot be removed while it has a link to a damaged inode.
Path unused_draft(const Path& folder) {
  for (int count = 1;; ++count) {
    Path draft = folder / fmt::format("{}-{}", kRenewalDraftPrefix, count);
    std::error_code error;
    if (symlink_status(draft, error).type() == std::filesystem::file_type::not_found ||
        count == kMaxRenewalDrafts) {
      return draft;
    }
  }
}

bool is_inner_folder(const Path& path) {
  std::error_code left_to_link;
  return is_directory(symlink_status(path, left_to_link));
}

Descriptor open_directory(const Path& path) {
  return Descriptor(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
}

// These two return false, with `errno` set, if they fail.
bool copy_folder(const Path& from, const Path& to);

bool fill_folder(const Path& from, const Path& to, FileNames sound, FileNames ruined) {
  struct stat status{};
  if (::stat(from.c_str(), &status) != 0 || ::mkdir(to.c_str(), 0700) != 0) return false;
  const Descriptor folder = open_directory(to);
  if (folder.get() < 0 || ::fchown(folder.get(), status.st_uid, status.st_gid) != 0 ||
      ::fchmod(folder.get(), status.st_mode) != 0) {
    return false;
  }
  for (const std::string& name : sound) {
    const Path old = from / name;
    if (is_inner_folder(old)
            ? !copy_folder(old, to / name)
            : ::linkat(AT_FDCWD, old.c_str(), folder.get(), name.c_str(), 0) != 0) {
      return false;
    }
  }
  for (const std::string& name : ruined) {
    const Descriptor file(
        ::openat(folder.get(), name.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0640));
    if (file.get() < 0 || ::fchown(file.get(), status.st_uid, -1) != 0) return false;
  }
  return ::fsync(folder.get()) == 0;
}

bool copy_folder(const Path& from, const Path& to) {
  std::vector<std::string> sound;
  std::vector<std::string> ruined;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(from, error), end; entry != end;
       entry.increment(error)) {
    (has_damaged_inode(entry->path()) ? ruined : sound).push_back(entry->path().filename());
  }
  errno = error.value();
  return !error && fill_folder(from, to, sound, ruined);
}

// Fills `draft`, renames it to `place` with these flags, and makes `descriptor` its own. It returns
// 0, or the `errno` with which it changed nothing.
int move_to_new_folder(const Path& from, const Path& draft, const Path& place, unsigned flags,
                       int descriptor, FileNames sound, FileNames ruined) {
  const Descriptor renewed =
      fill_folder(from, draft, sound, ruined) ? open_directory(draft) : Descriptor(-1);
  if (renewed.get() < 0 || ::flock(renewed.get(), LOCK_EX | LOCK_NB) != 0 ||
      ::renameat2(AT_FDCWD, draft.c_str(), AT_FDCWD, place.c_str(), flags) != 0) {
    const int number = errno;
    std::error_code ignored;
    remove_all(draft, ignored);
    return number;
  }
  PLEDGER_CHECK(::dup3(renewed.get(), descriptor, O_CLOEXEC) == descriptor);
  return 0;
}

}  // namespace

Result<Path> renew_folder(const Path& folder, int descriptor, FileNames sound, FileNames ruined) {
  std::error_code error;
  const Path place = canonical(folder, error);
  Path aside;
  for (int count = 1; !error && (aside.empty() || exists(aside, error)); ++count) {
    aside = fmt::format("{}.damaged-{}", place.string(), count);
  }
  const int number =
      error ? error.value()
            : move_to_new_folder(place, aside, place, RENAME_EXCHANGE, descriptor, sound, ruined);
  if (number != 0) return fail(kFolderKept, explain_file_error(number));
  PLEDGER_TRY(sync_folder_of(place));
  for (const std::string& name : sound) remove_all(aside / name, error);
  return aside;
}

Result<> renew_within(const Path& folder, int descriptor, FileNames sound, FileNames ruined) {
  const Path place = folder / kRenewedFolder;
  const Path draft = unused_draft(folder);
  std::vector<std::string> files(sound.begin(), sound.end());
  std::erase_if(files, [&](const std::string& name) { return is_inner_folder(folder / name); });
  const int number = move_to_new_folder(folder, draft, place, 0, descriptor, files, ruined);
  if (number == 0) return {};
  return fail(number == EROFS ? kIoError : kFolderKept, explain_file_error(number));
}

void tidy_up_renewal(const Path& folder, const Path& files) {
  // A process that died just after the move may not have made it durable.
  const bool has_moved = files != folder && sync_folder_of(folder / kRenewedFolder);
  std::error_code ignored;
  for (const Path& entry : entries_of(folder)) {
    const std::string name = entry.filename();
    if (name.starts_with(kRenewalDraftPrefix) && is_inner_folder(entry)) {
      for (const Path& link : entries_of(entry)) remove(link, ignored);
      remove(entry, ignored);
    } else if (has_moved && is_stores_name(name) && equivalent(entry, files / name, ignored)) {
      remove(entry, ignored);
    }
  }
}

// An error must not pass for no such folder, or the node would start on the names that it has left.
Result<Path> files_of(const Path& folder) {
  const Path inner = folder / kRenewedFolder;
  std::error_code error;
  const auto type = symlink_status(inner, error).type();
  if (type == std::filesystem::file_type::directory) return files_of(inner);
  if (!error || type == std::filesystem::file_type::not_found) return folder;
  return fail(kIoError, fmt::format("cannot look in {}: {}", folder.string(),
                                    explain_file_error(error.value())));
}

}  // namespace pledger::store
