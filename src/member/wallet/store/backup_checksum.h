// A backup ends, after its last page, with a checksum of all of them. That shows that the wallet
// finished it as a backup, and lets it be checked without being decrypted. SQLite never reads that
// far, and the checksum goes wherever the file is copied.
#pragma once

#include <filesystem>

#include "base/result.h"
#include "crypto/cipher.h"

namespace pledger::wallet {

// Adds it to a store that is closed and one file, and then reads the whole back from the disk.
Result<> add_checksum(const std::filesystem::path& file);

// Fails unless the file matches its checksum, or is from a release that made none.
Result<> check_checksum(const std::filesystem::path& file, const crypto::Key& key);

// For a file that has passed that check.
bool has_checksum(const std::filesystem::path& file);

// Call this before a store is opened, since it may be a backup. One that does not match its
// checksum is damaged, and stays as it is. A file with none is not touched.
Result<> check_and_remove_checksum(const std::filesystem::path& file);

}  // namespace pledger::wallet
