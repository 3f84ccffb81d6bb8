#pragma once

#include <filesystem>

#include "ledger/genesis.h"

namespace pledger::validator {

// Makes a validator's secrets and certificates in `folder`, and returns what its operator
// publishes, which it also saves there as kPublicFile. Never overwrites keys.
Result<ledger::ValidatorInfo> make_keys(const std::filesystem::path& folder,
                                        const std::string& name, const std::string& operator_name);

inline constexpr const char* kPublicFile = "validator.json";

Result<ledger::ValidatorInfo> read_public_file(const std::filesystem::path& file);

}  // namespace pledger::validator
