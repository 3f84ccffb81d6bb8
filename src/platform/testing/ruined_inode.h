// Plays a damaged inode on a real file system, for the test program that includes this.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>

namespace pledger::testing {

// While it lives, `fstatat` of the file gives `error`, and opening it fails too.
class RuinedInode {
 public:
  explicit RuinedInode(const std::filesystem::path& file, int error = EUCLEAN)
      : name_(file.filename()), error_(error) {
    std::filesystem::remove(file);
    std::filesystem::create_symlink(name_, file);
    current_ = this;
  }
  RuinedInode(const RuinedInode&) = delete;
  RuinedInode& operator=(const RuinedInode&) = delete;
  ~RuinedInode() { current_ = nullptr; }

  // Each look would turn a file system with `errors=remount-ro` read-only.
  int looks() const { return looks_; }

  // Returns the error to give, or 0. A sound file may take the name later.
  static int error_of(const char* path, const struct stat& link) {
    if (current_ == nullptr || !S_ISLNK(link.st_mode) ||
        std::filesystem::path(path).filename() != current_->name_) {
      return 0;
    }
    ++current_->looks_;
    return current_->error_;
  }

 private:
  static inline RuinedInode* current_ = nullptr;
  std::filesystem::path name_;
  int error_;
  int looks_ = 0;
};

}  // namespace pledger::testing

// This stands in for the C library's.
extern "C" [[gnu::used]] inline int fstatat(int folder, const char* path, struct stat* status,
                                            int flags) noexcept {
  struct stat link{};
  ::syscall(SYS_newfstatat, folder, path, &link, flags | AT_SYMLINK_NOFOLLOW);
  if (const int error = pledger::testing::RuinedInode::error_of(path, link); error != 0) {
    errno = error;
    return -1;
  }
  return static_cast<int>(::syscall(SYS_newfstatat, folder, path, status, flags));
}
