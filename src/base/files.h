#pragma once

#include <filesystem>

#include "base/bytes.h"
#include "base/result.h"

namespace pledger {

enum class Access { owner_only, everyone };

Result<Bytes> read_file(const std::filesystem::path& path);
Result<std::string> read_text_file(const std::filesystem::path& path);

// Replaces the file whole or not at all, durably, making its folder if need be.
Result<> write_file(const std::filesystem::path& path, ByteView content,
                    Access access = Access::everyone);

}  // namespace pledger
