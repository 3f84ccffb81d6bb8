// Each page of a store is authenticated by itself, so one from an earlier backup passes for sound.
// A backup therefore ends, after its last page, with a checksum of all of them. SQLite never reads
// that far, and the checksum goes wherever the file is copied.
#pragma once

#include <filesystem>

#include "base/result.h"
#include "crypto/cipher.h"

namespace pledger::wallet {

// Adds it to a store that is closed and one file, and then reads the whole back from the disk.
Result<> add_checksum(const std::filesystem::path& file);

// Fails unless the file matches its checksum, or is from a release that made none.
Result<> check_checksum(const std::filesystem::path& file, const crypto::Key& key);

// Call this before a store is opened, since it may be a backup. One that does not match its
// checksum is damaged, and stays as it is. A file with none is not touched.
Result<> check_and_remove_checksum(const std::filesystem::path& file);

}  // namespace pledger::wallet
