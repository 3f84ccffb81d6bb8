#include "base/file_errors.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

namespace pledger {
namespace {

int error_of_inode(const std::filesystem::path& path) {
  struct stat status{};
  return ::fstatat(AT_FDCWD, path.c_str(), &status, 0) == 0 ? 0 : errno;
}

// How Linux says that a file system's own records are wrong, or fail their checksum. `EIO` is not
// that, since it may pass.
bool is_corruption(int number) { return number == EUCLEAN || number == EBADMSG; }

}  // namespace

tl::unexpected<Error> io_error(std::string_view action, const std::filesystem::path& path) {
  return fail("io",
              fmt::format("cannot {} {}: {}", action, path.string(), explain_file_error(errno)));
}

Error dropped_write(const std::filesystem::path& path) {
  return {"io", fmt::format("cannot write {}: its disk did not keep what was written. If that is a "
                            "thin volume, give its pool room",
                            path.string())};
}

std::string explain_file_error(int number) {
  constexpr const char* kStep = "run fsck, as \"A damaged file system\" in the runbook says";
  if (is_corruption(number)) return fmt::format("its file system is damaged, so {}", kStep);
  std::string words = std::generic_category().message(number);
  if (number == EROFS) return fmt::format("{}. If it turned so by itself, {}", words, kStep);
  if (number == EIO) return fmt::format("{}. If that lasts, {}", words, kStep);
  return words;
}

bool has_damaged_inode(const std::filesystem::path& path) {
  return is_corruption(error_of_inode(path));
}

Result<> check_inode(const std::filesystem::path& path) {
  const int number = error_of_inode(path);
  if (!is_corruption(number) && number != EIO) return {};
  return fail("storage", fmt::format("cannot read the inode of {}: {}", path.string(),
                                     explain_file_error(number)));
}

}  // namespace pledger
