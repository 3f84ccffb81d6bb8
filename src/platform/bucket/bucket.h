// Storage for objects that are written once and never changed. Every call blocks, and may come from
// any thread.
//
// A name is one or more words with `/` between them. Each word is letters, digits, `-` and `.`, and
// does not begin with a dot.
#pragma once

#include <filesystem>
#include <memory>

#include "base/bytes.h"
#include "base/result.h"

namespace pledger::bucket {

// Any other error means that the storage cannot be reached, and says nothing about the object.
inline constexpr const char* kExists = "object_exists";
inline constexpr const char* kNoObject = "no_object";

class Bucket {
 public:
  virtual ~Bucket() = default;

  // Whole or not at all, and durable. If the name is taken, it changes nothing and gives kExists.
  virtual Result<> put(const std::string& name, ByteView content) = 0;
  // The storage may have altered the bytes, so an object must carry its own proof.
  virtual Result<Bytes> get(const std::string& name) = 0;
  // The words that follow `folder` in the objects' names, sorted and each once. It may also give
  // words under which nothing lies. The top is the empty folder.
  virtual Result<std::vector<std::string>> list(const std::string& folder) = 0;
};

bool is_valid_name(std::string_view name);

// A folder of files, which may be on a network mount. It makes the folder at the first `put`.
std::unique_ptr<Bucket> open_folder(const std::filesystem::path& folder);

}  // namespace pledger::bucket
