#pragma once

#include <filesystem>

#include "net/identity.h"
#include "passphrase/passphrase.h"
#include "validator/setup.h"

namespace pledger::validator {

// The files in a validator's key folder.
inline constexpr const char* kPublicFile = "validator.json";
inline constexpr const char* kSecretsFile = "secrets";
inline constexpr const char* kAuthorityFile = "authority.pem";  // Needed only to renew the next.
inline constexpr const char* kCertificateFile = "certificate.pem";

// Makes a validator's secrets and certificates in `folder`, and returns what its operator
// publishes, which it also saves there as kPublicFile. Never overwrites keys.
Result<ledger::ValidatorInfo> make_keys(const std::filesystem::path& folder,
                                        const std::string& name, const std::string& operator_name,
                                        const passphrase::Source& source = {});

Result<ledger::ValidatorInfo> read_public_file(const std::filesystem::path& file);

struct Keys {
  Secrets secrets;
  net::ShownIdentity certificate;
};

// The secrets must have a passphrase if one is given, and otherwise none.
Result<Keys> read_keys(const std::filesystem::path& folder, const passphrase::Source& source = {});
// Either may be none. It may be run again.
Result<> change_passphrase(const std::filesystem::path& folder, const passphrase::Source& old,
                           const passphrase::Source& next);

}  // namespace pledger::validator
