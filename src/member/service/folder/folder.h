// Making a wallet's folder, and the repairs that need the wallet stopped.
#pragma once

#include "net/identity.h"
#include "notes/keys.h"
#include "service/clerks/repair.h"
#include "service/client/login.h"
#include "service/folder/config.h"

namespace pledger::service {

inline constexpr const char* kConfigFile = "wallet.toml";
inline constexpr const char* kAdminLoginFile = "admin.toml";  // A Login, with every role.
inline constexpr const char* kAuthorityFile = "authority.pem";
inline constexpr const char* kAuthorityKeyFile = "authority-key.pem";
inline constexpr const char* kOwnCertificateName = "pledger wallet";

struct NewWallet {
  // Relative paths are taken from the folder. A passphrase file that is absent gets a random one.
  Config config;
  notes::Seed seed;
  std::vector<std::string> hosts;  // By which clerks reach it, beside the one it listens on.
  // As for `reset_administrator`. Unless it is a restore, the wallet counts as restored only if it
  // finds that the party has a past.
  Repair occasion{};
  bool is_seed_new = false;  // Then the one that an interrupted run saved will do as well.
};

// The clerk `admin`, with every role, a new password and a new token.
struct NewAdministrator {
  Clerk clerk;
  Login login;

  static NewAdministrator of(const Config& config, bool has_password = true);
  // It keeps what the file there needs in order to reach a wallet with the company's certificate.
  Result<> write_login(const std::filesystem::path& folder, const Config& config) const;
};

// If the wallet's certificate is the company's own, the file by which the folder's kAdminLoginFile
// or other login trusts it. One that lies in the folder is relative to it.
std::optional<std::filesystem::path> company_authority(const std::filesystem::path& folder,
                                                       const Config& config,
                                                       const char* login_file = kAdminLoginFile);

// A new authority, and from it the certificate that clerks see.
struct Certificates {
  net::Identity authority;
  net::Identity server;

  static Result<Certificates> make(const Config& config,
                                   const std::vector<std::string>& more_hosts);
  Result<> write(const std::filesystem::path& folder, const Config& config) const;
};

// An address to connect to, for a wallet that may listen on all of them.
net::Address local_address(const net::Address& listen);

Result<> make_passphrase_if_absent(const Config& config);

// Refuses a folder that already holds a wallet, and finishes one that an interrupted call left.
Result<> create_folder(const std::filesystem::path& folder, const NewWallet& wallet);

// Gives the clerk `admin` every role, a new password and a new token, in kAdminLoginFile.
// `occasion` has all of that repair but the credentials.
Result<> reset_administrator(const std::filesystem::path& config_file, Repair occasion);

// Renews the certificate that `create_folder` issued.
Result<> renew_certificate(const std::filesystem::path& config_file);
Result<> renew_certificate(const std::filesystem::path& folder, const Config& config);

}  // namespace pledger::service
