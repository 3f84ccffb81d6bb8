// Plays a damaged inode on a real file system, for the test program that includes this.
#pragma once

#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>

namespace pledger::testing {

// While it lives, `fstatat` of the file gives `EUCLEAN`, and opening it fails too.
class RuinedInode {
 public:
  explicit RuinedInode(const std::filesystem::path& file) : name_(file.filename()) {
    std::filesystem::remove(file);
    std::filesystem::create_symlink(name_, file);
    current_ = this;
  }
  RuinedInode(const RuinedInode&) = delete;
  RuinedInode& operator=(const RuinedInode&) = delete;
  ~RuinedInode() { current_ = nullptr; }

  // Each look would turn a file system with `errors=remount-ro` read-only.
  int looks() const { return looks_; }

  static bool is_met_at(const char* path) {
    if (current_ == nullptr || std::filesystem::path(path).filename() != current_->name_) {
      return false;
    }
    ++current_->looks_;
    return true;
  }

 private:
  static inline RuinedInode* current_ = nullptr;
  std::filesystem::path name_;
  int looks_ = 0;
};

}  // namespace pledger::testing

// Stands in for the C library's.
extern "C" [[gnu::used]] inline int fstatat(int folder, const char* path, struct stat* status,
                                            int flags) noexcept {
  if (pledger::testing::RuinedInode::is_met_at(path)) {
    errno = EUCLEAN;
    return -1;
  }
  return static_cast<int>(::syscall(SYS_newfstatat, folder, path, status, flags));
}
