#pragma once

#include <memory>

#include "crypto/cipher.h"
#include "wallet/store/storage.h"

namespace pledger::wallet {

// Storage in one SQLCipher file and its write-ahead log, made if absent, with every page encrypted.
// Errors: `wrong_key`, `in_use` by another wallet, `unknown_version`, `storage`.
Result<std::shared_ptr<Storage>> open_database(const std::filesystem::path& file,
                                               const crypto::Key& key);

}  // namespace pledger::wallet
