#include "base/files.h"

#include <absl/hash/hash.h>
#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <memory>
#include <utility>
#include <vector>

#include "base/file_errors.h"
#include "base/settle.h"

namespace pledger {
namespace {

constexpr size_t kPartBytes = 1 << 16;
constexpr size_t kMostUnsyncedBytes = 4 << 20;

struct CloseFile {
  void operator()(std::FILE* file) const { std::fclose(file); }
};
using File = std::unique_ptr<std::FILE, CloseFile>;

// The link /dev/stdout leads to a plain file while the output is redirected.
bool is_stream(const std::filesystem::path& path) {
  std::error_code unknown;
  return std::filesystem::is_other(path, unknown) ||
         std::filesystem::read_symlink(path, unknown).parent_path() == "/proc/self/fd";
}

struct WrittenPart {
  size_t size;
  size_t hash;
};
using WrittenParts = std::vector<WrittenPart>;

Result<WrittenParts> write_parts(const std::filesystem::path& path, File file,
                                 const NextPart& next) {
  WrittenParts written;
  for (size_t unsynced = 0;;) {
    const Result<ByteView> part = next();
    PLEDGER_TRY(part);
    if (part->empty() || unsynced >= kMostUnsyncedBytes) {
      if (std::fflush(file.get()) != 0 || ::fsync(::fileno(file.get())) != 0) {
        return io_error("write", path);
      }
      unsynced = 0;
    }
    if (part->empty()) return written;
    if (std::fwrite(part->data(), part->size(), 1, file.get()) != 1) return io_error("write", path);
    unsynced += part->size();
    written.push_back({part->size(), absl::HashOf(as_text(*part))});
  }
}

// A thin volume that fills may drop part of a write, and still report that it was synced.
Result<> read_back(const std::filesystem::path& path, const std::string& draft,
                   const WrittenParts& written) {
  const File file(std::fopen(draft.c_str(), "rbe"));
  if (!file || settle_on_disk(::fileno(file.get())) != 0) return io_error("read back", path);
  Bytes found;
  for (const WrittenPart& part : written) {
    found.resize(part.size);
    const size_t size = std::fread(found.data(), 1, found.size(), file.get());
    if (std::ferror(file.get()) != 0) return io_error("read back", path);
    if (size != part.size || absl::HashOf(as_text(found)) != part.hash) {
      return fail(dropped_write(path));
    }
  }
  return {};
}

}  // namespace

// A new folder is only as durable as its entry in the folder above.
Result<> make_folders(const std::filesystem::path& folder) {
  std::error_code reported_by_open;
  if (std::filesystem::exists(folder, reported_by_open) || !folder.has_relative_path()) return {};
  PLEDGER_TRY(make_folders(folder.parent_path()));
  if (!std::filesystem::create_directory(folder, reported_by_open)) return {};
  return sync_folder_of(folder);
}

Result<Bytes> read_file(const std::filesystem::path& path) {
  const File file(std::fopen(path.c_str(), "rbe"));
  if (!file) return io_error("read", path);
  Bytes content;
  std::array<uint8_t, kPartBytes> chunk{};
  while (const size_t size = std::fread(chunk.data(), 1, chunk.size(), file.get())) {
    content.insert(content.end(), chunk.begin(), chunk.begin() + size);
  }
  if (std::ferror(file.get()) != 0) return io_error("read", path);
  return content;
}

Result<std::string> read_text_file(const std::filesystem::path& path) {
  const Result<Bytes> content = read_file(path);
  PLEDGER_TRY(content);
  const std::string_view text = as_text(*content);
  if (text.find('\0') != std::string_view::npos) {
    return fail("not_text", path.string() + " is not UTF-8 text: save it again in that encoding");
  }
  return std::string(text.substr(text.starts_with(kUtf8Mark) ? kUtf8Mark.size() : 0));
}

Result<> write_file(const std::filesystem::path& path, ByteView content, Access access) {
  return write_file_in_parts(path, [&] { return std::exchange(content, {}); }, access);
}

Result<> write_file_in_parts(const std::filesystem::path& path, const NextPart& next,
                             Access access) {
  if (is_stream(path)) {
    return fail("io", path.string() + " is a device or a pipe, so give the name of a file");
  }
  PLEDGER_TRY(make_folders(std::filesystem::absolute(path).parent_path()));
  const auto draft = path.string() + ".draft";
  ::unlink(draft.c_str());  // A leftover would keep its old permissions.
  const int mode = access == Access::owner_only ? 0600 : 0644;
  const int descriptor = ::open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode);
  if (descriptor < 0) return io_error("write", path);
  File file(::fdopen(descriptor, "wb"));
  if (!file) return io_error("write", path);
  Result<> written =
      write_parts(path, std::move(file), next)
          .and_then([&](const WrittenParts& parts) { return read_back(path, draft, parts); })
          .and_then([&] { return rename_durably(draft, path); });
  if (!written) ::unlink(draft.c_str());  // It may be what fills the disk.
  return written;
}

Result<> copy_large_file(const std::filesystem::path& from, const std::filesystem::path& to,
                         Access access, const std::function<bool()>& should_stop) {
  const File file(std::fopen(from.c_str(), "rbe"));
  if (!file) return io_error("read", from);
  Bytes part(kPartBytes);
  const auto next = [&]() -> Result<ByteView> {
    if (should_stop()) return fail("stopped", "the copy of " + from.string() + " was stopped");
    const size_t size = std::fread(part.data(), 1, part.size(), file.get());
    if (std::ferror(file.get()) != 0) return io_error("read", from);
    return ByteView(part).first(size);
  };
  return write_file_in_parts(to, next, access);
}

std::filesystem::path unfinished(std::filesystem::path last) { return last += ".unfinished"; }

Result<> rename_durably(const std::filesystem::path& from, const std::filesystem::path& to) {
  if (::rename(from.c_str(), to.c_str()) != 0) return io_error("write", to);
  return sync_folder_of(to);
}

Result<> sync_folder_of(const std::filesystem::path& path) {
  const auto folder = std::filesystem::absolute(path).parent_path();
  const File parent(std::fopen(folder.c_str(), "re"));
  if (!parent || ::fsync(::fileno(parent.get())) != 0) return io_error("sync", folder);
  return {};
}

}  // namespace pledger
