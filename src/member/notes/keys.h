// seed -> spending key -> viewing key -> public keys. Each step is one-way.
#pragma once

#include "base/result.h"
#include "crypto/signature.h"

namespace pledger::notes {

using Seed = Secret<Digest<struct SeedTag>>;
using SpendingKey = Secret<Digest<struct SpendingKeyTag>>;
using Authority = Digest<struct AuthorityTag>;  // The hash of a spending key.
using Address = Digest<struct AddressTag>;      // The hash of a viewing key.

// Reads a member's whole history, in every contract, and can spend nothing.
struct ViewingKey {
  Authority authority;
  crypto::Key nullifier;
  crypto::Key own;       // For the tags and boxes that a member addresses to itself.
  crypto::Key exchange;  // X25519, for those between two members.
};

// What the registry holds of a member's keys.
struct PublicKeys {
  Address address;
  crypto::ExchangeKey exchange;
  bool operator==(const PublicKeys&) const = default;
};

Seed random_seed();
SpendingKey spending_key(const Seed& seed);
ViewingKey viewing_key(const SpendingKey& key);
// A further secret, which the viewing key does not give away.
crypto::Key derive_key(std::string_view purpose, const SpendingKey& key);
Address address_of(const ViewingKey& key);
PublicKeys public_keys(const ViewingKey& key);

// One line of text with a kind, a version and a checksum, for key files and backups. Reading
// ignores surrounding white space, and fails with `bad_key`.
std::string export_seed(const Seed& seed);
Result<Seed> import_seed(std::string_view text);
std::string export_viewing_key(const ViewingKey& key);
Result<ViewingKey> import_viewing_key(std::string_view text);
// The same for a recovery sheet, or any text that has exactly one, even broken over lines or in
// capitals.
Result<Seed> find_seed(std::string_view text);
Result<ViewingKey> find_viewing_key(std::string_view text);

}  // namespace pledger::notes
