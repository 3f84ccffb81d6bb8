#include <fcntl.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>

#include "base/descriptor.h"
#include "base/file_errors.h"
#include "base/settle.h"
#include "disk/read_back.h"
#include "store/file_system.h"
#include "store/names.h"

namespace pledger::store {
namespace {

namespace fs = std::filesystem;

constexpr size_t kLeastDirectBytes = 64 << 10;

tl::unexpected<Error> failure(std::string_view action, const fs::path& path, int number = errno) {
  const char* code = kIoError;
  if (number == ENOSPC || number == EDQUOT) code = kDiskFull;
  if (number == ENOENT) code = kNotFound;
  return fail(code,
              fmt::format("cannot {} {}: {}", action, path.string(), explain_file_error(number)));
}

Result<> checked(int status, std::string_view action, const fs::path& path) {
  if (status != 0) return failure(action, path);
  return {};
}

// Fills `out` from the pieces, taken as one, starting `skipped` bytes in.
void gather(std::span<const ByteView> pieces, size_t skipped, std::span<uint8_t> out) {
  for (const ByteView piece : pieces) {
    const ByteView rest = piece.subspan(std::min(skipped, piece.size()));
    skipped -= piece.size() - rest.size();
    const size_t count = std::min(rest.size(), out.size());
    std::copy_n(rest.begin(), count, out.begin());
    out = out.subspan(count);
  }
}

class PosixFile final : public File {
 public:
  PosixFile(int descriptor, int direct, fs::path path)
      : descriptor_(descriptor), read_back_(direct), path_(std::move(path)) {}

  Result<uint64_t> size() const override {
    struct stat status{};
    PLEDGER_TRY(checked(::fstat(descriptor_.get(), &status), "measure", path_));
    return status.st_size;
  }

  Result<Bytes> read(uint64_t offset, size_t size) const override {
    Bytes bytes(size);
    for (size_t done = 0; done < size;) {
      const ssize_t count =
          ::pread(descriptor_.get(), bytes.data() + done, size - done, offset + done);
      if (count == 0) return fail(kDamaged, path_.string() + " is cut short");
      if (count < 0 && errno == EIO) return fail(kDamaged, path_.string() + " has a bad sector");
      if (count < 0 && errno != EINTR) return failure("read", path_);
      done += std::max<ssize_t>(count, 0);
    }
    return bytes;
  }

  void read_ahead(uint64_t offset, size_t size) const override {
    ::posix_fadvise(descriptor_.get(), offset, size, POSIX_FADV_WILLNEED);
  }

  Result<> write(uint64_t offset, ByteView bytes) override {
    read_back_.forget(offset, bytes.size());
    for (size_t done = 0; done < bytes.size();) {
      const ssize_t count =
          ::pwrite(descriptor_.get(), bytes.data() + done, bytes.size() - done, offset + done);
      if (count < 0 && errno != EINTR) return failure("write", path_);
      done += std::max<ssize_t>(count, 0);
    }
    read_back_.remember(offset, bytes);
    return {};
  }

  // Whole blocks go around the page cache, which would take fresh memory for each of them.
  Result<> write_bulk(uint64_t offset, std::span<const ByteView> pieces) override {
    uint64_t end = offset;
    for (const ByteView piece : pieces) end += piece.size();
    if (end - offset < kLeastDirectBytes) {
      Bytes whole(end - offset);
      gather(pieces, 0, whole);
      return write(offset, whole);
    }
    const auto buffer = std::make_unique_for_overwrite<DirectBuffer>();
    for (uint64_t at = offset; at < end;) {
      const bool whole_blocks = at % kDiskBlockBytes == 0 && end - at >= kDiskBlockBytes;
      const size_t size = whole_blocks ? std::min(buffer->bytes.size(),
                                                  (end - at) / kDiskBlockBytes * kDiskBlockBytes)
                                       : std::min(end - at, kDiskBlockBytes - at % kDiskBlockBytes);
      const std::span part = std::span(buffer->bytes).first(size);
      gather(pieces, at - offset, part);
      PLEDGER_TRY(whole_blocks ? write_direct(at, part) : write(at, part));
      at += size;
    }
    return {};
  }

  Result<> sync() override {
    const ReadBack::Pieces written = read_back_.take();
    if (synced_) synced_ = checked(::fdatasync(descriptor_.get()), "sync", path_);
    if (synced_) synced_ = check_is_kept(written);
    return synced_;
  }

 private:
  Result<> check_is_kept(const ReadBack::Pieces& written) const {
    const ReadBack::Found found = read_back_.look_for(written);
    if (found == ReadBack::Found::all) return {};
    if (found == ReadBack::Found::unreadable) return failure("read back", path_);
    return fail(kDiskFull,
                fmt::format("cannot sync {}: the disk dropped part of a write, as a thin "
                            "volume does when its pool is full",
                            path_.string()));
  }

  // Some file systems refuse the flag, and others the alignment or a write that was cut short.
  Result<> write_direct(uint64_t offset, ByteView blocks) {
    if (::fcntl(descriptor_.get(), F_SETFL, O_DIRECT) != 0) return write(offset, blocks);
    const bool written = write(offset, blocks).has_value();
    PLEDGER_TRY(checked(::fcntl(descriptor_.get(), F_SETFL, 0), "write", path_));
    return written ? Result<>{} : write(offset, blocks);
  }

  Descriptor descriptor_;
  ReadBack read_back_;
  fs::path path_;
  Result<> synced_;  // A failure stays, since Linux would report it only once.
};

class PosixFileSystem final : public FileSystem {
 public:
  PosixFileSystem(int descriptor, fs::path path, bool writable)
      : folder_(descriptor), path_(std::move(path)), writable_(writable) {}

  Result<std::unique_ptr<File>> open(const std::string& name, Open mode) override {
    if (mode != Open::read) PLEDGER_TRY(require_writable());
    if (mode == Open::create) PLEDGER_TRY(remove(name));
    int flags = O_CLOEXEC | (mode == Open::read ? O_RDONLY : O_RDWR);
    if (mode == Open::create) flags |= O_CREAT | O_EXCL;
    const int descriptor = ::openat(folder_.get(), name.c_str(), flags, 0640);
    if (descriptor < 0) return failure("open", path_ / name);
    const Result<int> direct = mode == Open::read ? -1 : open_for_read_back(name);
    if (!direct) ::close(descriptor);
    PLEDGER_TRY(direct);
    auto file = std::make_unique<PosixFile>(descriptor, *direct, path_ / name);
    if (mode == Open::update)
      PLEDGER_TRY(checked(settle_on_disk(descriptor), "sync", path_ / name));
    return file;
  }

  Result<std::vector<std::string>> list(std::string_view prefix) override {
    std::vector<std::string> names;
    std::error_code error;
    for (fs::directory_iterator entry(path_, error), end; entry != end; entry.increment(error)) {
      std::string name = entry->path().filename();
      if (name.starts_with(prefix)) names.push_back(std::move(name));
    }
    if (error) return failure("list", path_, error.value());
    std::ranges::sort(names);
    return names;
  }

  Result<> rename(const std::string& from, const std::string& to) override {
    PLEDGER_TRY(require_writable());
    return checked(::renameat(folder_.get(), from.c_str(), folder_.get(), to.c_str()), "rename",
                   path_ / from);
  }

  Result<> remove(const std::string& name) override {
    PLEDGER_TRY(require_writable());
    if (::unlinkat(folder_.get(), name.c_str(), 0) == 0 || errno == ENOENT) return {};
    return failure("remove", path_ / name);
  }

  Result<> sync_names() override { return checked(::fsync(folder_.get()), "sync", path_); }

  Result<uint64_t> free_bytes() override {
    struct statvfs status{};
    PLEDGER_TRY(checked(::fstatvfs(folder_.get(), &status), "measure", path_));
    return uint64_t{status.f_bavail} * status.f_frsize;
  }

  // With `errors=remount-ro`, meeting a damaged inode ends all writing. So a file that nothing
  // opens is left alone.
  Result<> check_inodes() {
    const auto names = list("");
    PLEDGER_TRY(names);
    for (const std::string& name : *names) {
      if (!is_stores_name(name) || name.starts_with(kSetAsidePrefix)) continue;
      if (has_damaged_inode(path_ / name)) return failure("open", path_ / name, EUCLEAN);
    }
    return {};
  }

  bool checks_syncs() const override { return checks_syncs_; }
  bool is_view() const override { return !writable_; }

  Result<> lock() {
    if (::flock(folder_.get(), LOCK_EX | LOCK_NB) == 0) return {};
    if (errno != EWOULDBLOCK) return failure("lock", path_);
    return fail("folder_in_use", "another process is using " + path_.string() + "; stop it first");
  }

 private:
  Result<> require_writable() const {
    if (writable_) return {};
    return fail(kIoError, "cannot change " + path_.string() + ", which is open only to be read");
  }

  // Gives -1 if the file system has no direct reads.
  Result<int> open_for_read_back(const std::string& name) {
    const int direct = ::openat(folder_.get(), name.c_str(), O_CLOEXEC | O_RDONLY | O_DIRECT);
    if (direct < 0 && errno != EINVAL) return failure("open", path_ / name);
    if (!reads_from_the_disk(direct) && checks_syncs_.exchange(false)) {
      spdlog::warn(
          "the file system of {} does not promise reads around the page cache, so a write that a "
          "thin volume drops may pass unnoticed. Use XFS, or ext4 without data=journal",
          path_.string());
    }
    return direct;
  }

  Descriptor folder_;
  const fs::path path_;
  bool writable_;
  std::atomic<bool> checks_syncs_ = true;
};

Result<std::unique_ptr<PosixFileSystem>> attach(const fs::path& folder, bool writable) {
  const int descriptor = ::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) return failure("open the folder", folder);
  return std::make_unique<PosixFileSystem>(descriptor, folder, writable);
}

// A new folder survives a power cut only once its parent is synced.
Result<> make_folder(const fs::path& folder) {
  std::error_code error;
  if (fs::exists(folder, error)) return {};
  if (error) return failure("reach", folder, error.value());
  PLEDGER_TRY(make_folder(folder.parent_path()));
  if (::mkdir(folder.c_str(), 0750) != 0 && errno != EEXIST) return failure("make", folder);
  return attach(folder.parent_path(), false).and_then([](const auto& parent) {
    return parent->sync_names();
  });
}

}  // namespace

Result<std::unique_ptr<FileSystem>> open_folder(const fs::path& folder) {
  if (folder.empty()) return fail(kNotFound, "the folder's name is empty");
  PLEDGER_TRY(make_folder(fs::absolute(folder)));
  auto disk = files_of(folder).and_then([](const fs::path& files) { return attach(files, true); });
  PLEDGER_TRY(disk);
  PLEDGER_TRY((*disk)->lock());
  PLEDGER_TRY((*disk)->check_inodes());
  return std::move(*disk);
}

// An error must not pass for no such folder, or the node would start on the names that it has left.
Result<fs::path> files_of(const fs::path& folder) {
  const fs::path inner = folder / kRenewedFolder;
  std::error_code error;
  const auto type = symlink_status(inner, error).type();
  if (type == fs::file_type::directory) return files_of(inner);
  if (!error || type == fs::file_type::not_found) return folder;
  return fail(kIoError, fmt::format("cannot look in {}: {}", folder.string(),
                                    explain_file_error(error.value())));
}

Result<std::unique_ptr<FileSystem>> view_folder(const fs::path& folder) {
  const auto files = files_of(folder);
  PLEDGER_TRY(files);
  return attach(*files, false);
}

}  // namespace pledger::store
