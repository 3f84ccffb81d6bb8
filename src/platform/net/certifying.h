// Certificates for keys that stay where they were made.
#pragma once

#include <optional>

#include "net/address.h"
#include "net/identity.h"

namespace pledger::net {

struct SigningRequest {
  std::string key_pem;
  std::string request_pem;  // PKCS #10.
};
SigningRequest make_request();
// Stands for its key, in a form that two people can compare by telephone.
Result<std::string> fingerprint_of_request(const std::string& request_pem);

// Only the key is taken from the request. The certificate tells its holder to renew at `office`.
Result<std::string> sign_request(const Identity& authority, const Leaf& leaf,
                                 const std::string& request_pem,
                                 const std::optional<Address>& office);
// Fails unless the certificate is for that key.
Result<Identity> join_key(const std::string& certificate_pem, const std::string& key_pem);

struct CertificateFacts {
  std::string name;
  std::optional<Address> office;
  bool is_due = false;  // It is in the last third of a usual lifetime, and has not expired.
};
Result<CertificateFacts> facts_of(const std::string& certificate_pem);

// The same key and names, for a new lifetime. The result is of use only to the key's holder, so
// anyone may ask. Fails with `wrong_authority` unless this authority signed it.
Result<std::string> prolong(const Identity& authority, const std::string& certificate_pem);

}  // namespace pledger::net
