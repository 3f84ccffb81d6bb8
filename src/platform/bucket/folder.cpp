#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <random>

#include "base/check.h"
#include "base/file_errors.h"
#include "base/files.h"
#include "bucket/bucket.h"

namespace pledger::bucket {
namespace {

namespace fs = std::filesystem;

tl::unexpected<Error> file_failure(std::string_view action, const fs::path& path, int number) {
  return fail("io",
              fmt::format("cannot {} {}: {}", action, path.string(), explain_file_error(number)));
}

class Folder final : public Bucket {
 public:
  explicit Folder(const fs::path& top) : top_(fs::absolute(top)) {}

  // A link never replaces a file, and works on NFS, which has no such rename.
  Result<> put(const std::string& name, ByteView content) override {
    const fs::path path = path_of(name);
    const fs::path draft = path.parent_path() / fmt::format(".{:x}", std::random_device()());
    PLEDGER_TRY(write_file(draft, content));
    const int error = ::link(draft.c_str(), path.c_str()) == 0 ? 0 : errno;
    ::unlink(draft.c_str());
    if (error != 0 && error != EEXIST) return file_failure("write", path, error);
    // The name may be that of an earlier try, whose sync failed.
    PLEDGER_TRY(sync_folder_of(path));
    if (error == EEXIST) return fail(kExists, path.string() + " exists");
    return {};
  }

  Result<Bytes> get(const std::string& name) override {
    const fs::path path = path_of(name);
    auto content = read_file(path);
    std::error_code error;
    if (!content && status(path, error).type() == fs::file_type::not_found)
      return fail(kNoObject, path.string() + " is missing");
    return content;
  }

  Result<std::vector<std::string>> list(const std::string& folder) override {
    const fs::path path = folder.empty() ? top_ : path_of(folder);
    std::vector<std::string> words;
    std::error_code error;
    for (fs::directory_iterator entry(path, error), end; entry != end; entry.increment(error)) {
      if (std::string word = entry->path().filename(); is_valid_name(word))
        words.push_back(std::move(word));
    }
    const bool is_absent =
        error == std::errc::no_such_file_or_directory || error == std::errc::not_a_directory;
    if (error && !is_absent) return file_failure("list", path, error.value());
    std::ranges::sort(words);
    return words;
  }

 private:
  fs::path path_of(const std::string& name) const {
    PLEDGER_CHECK(is_valid_name(name));
    return top_ / name;
  }

  const fs::path top_;
};

}  // namespace

std::unique_ptr<Bucket> open_folder(const fs::path& folder) {
  return std::make_unique<Folder>(folder);
}

}  // namespace pledger::bucket
