#include "base/files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <cstdio>
#include <memory>

namespace pledger {
namespace {

struct CloseFile {
  void operator()(std::FILE* file) const { std::fclose(file); }
};
using File = std::unique_ptr<std::FILE, CloseFile>;

tl::unexpected<Error> io_error(std::string_view action, const std::filesystem::path& path) {
  return fail("io", fmt::format("cannot {} {}: {}", action, path.string(),
                                std::generic_category().message(errno)));
}

}  // namespace

Result<Bytes> read_file(const std::filesystem::path& path) {
  const File file(std::fopen(path.c_str(), "rbe"));
  if (!file) return io_error("read", path);
  Bytes content;
  std::array<uint8_t, 1 << 16> chunk{};
  while (const size_t size = std::fread(chunk.data(), 1, chunk.size(), file.get())) {
    content.insert(content.end(), chunk.begin(), chunk.begin() + size);
  }
  if (std::ferror(file.get()) != 0) return io_error("read", path);
  return content;
}

Result<std::string> read_text_file(const std::filesystem::path& path) {
  return read_file(path).map([](const Bytes& content) { return std::string(as_text(content)); });
}

Result<> write_file(const std::filesystem::path& path, ByteView content, Access access) {
  const auto folder = std::filesystem::absolute(path).parent_path();
  std::error_code reported_by_open;
  std::filesystem::create_directories(folder, reported_by_open);
  const auto draft = path.string() + ".draft";
  ::unlink(draft.c_str());  // A leftover would keep its old permissions.
  const int mode = access == Access::owner_only ? 0600 : 0644;
  const int descriptor = ::open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode);
  if (descriptor < 0) return io_error("write", path);
  const File file(::fdopen(descriptor, "wb"));
  if (!file || (!content.empty() && std::fwrite(content.data(), content.size(), 1, &*file) != 1) ||
      std::fflush(file.get()) != 0 || ::fsync(descriptor) != 0 ||
      ::rename(draft.c_str(), path.c_str()) != 0) {
    return io_error("write", path);
  }
  const File parent(std::fopen(folder.c_str(), "re"));
  if (!parent || ::fsync(::fileno(parent.get())) != 0) return io_error("sync", folder);
  return {};
}

}  // namespace pledger
