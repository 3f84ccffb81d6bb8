// The folder that `pledger member keys` makes.
#pragma once

#include "base/files.h"
#include "notes/keys.h"

namespace pledger::cli {

inline constexpr const char* kSeedFile = "seed";
inline constexpr const char* kViewingKeyFile = "viewing-key";
inline constexpr const char* kNewKeyFile = "new-key.json";
inline constexpr const char* kMemberFile = "member.json";

inline Result<notes::Seed> read_seed(const std::filesystem::path& file) {
  return read_file(file).and_then(
      [](const Bytes& text) { return notes::find_seed(as_text(text)); });
}

}  // namespace pledger::cli
