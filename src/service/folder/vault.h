// The secrets in a wallet's data folder. The seed rests sealed under a passphrase, and the store is
// encrypted under a key from the seed, so a copy of the folder alone opens nothing.
#pragma once

#include "notes/keys.h"
#include "service/folder/config.h"
#include "wallet/store/storage.h"

namespace pledger::service {

inline constexpr const char* kSeedFile = "seed.sealed";
inline constexpr const char* kStoreFile = "wallet.db";

Result<> seal_seed(const Config& config, const notes::Seed& seed);
// Fails with `wrong_passphrase`, among others.
Result<notes::Seed> unseal_seed(const Config& config);

// Fails with `in_use` while the wallet runs.
Result<std::shared_ptr<wallet::Storage>> open_storage(const Config& config,
                                                      const notes::Seed& seed);

}  // namespace pledger::service
