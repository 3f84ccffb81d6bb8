// Finds the present validators, for a program that has only the charter and some addresses.
#pragma once

#include <filesystem>

#include "ledger/grounds.h"
#include "net/address.h"
#include "net/tls.h"

namespace pledger::discovery {

// A configured list is by id. It has every founder, and may go on to joiners.
Result<> check_count(const ledger::Charter& charter, std::span<const net::Address> configured);

// The configured address, or else the ledger's. `which` is one of a Joiner's two.
net::Address address_of(const ledger::ValidatorSet& set, std::span<const net::Address> configured,
                        size_t id,
                        std::string ledger::Joiner::* which = &ledger::Joiner::client_address);

enum class Expired : uint8_t { refused, admitted };  // See net::TlsOptions::admits_expired.

// Trusts each member by its root, wherever it runs.
Result<net::Tls> trust_members(const ledger::ValidatorSet& set, Expired expired = Expired::refused);
Result<net::Tls> trust_one(const ledger::ValidatorInfo& validator,
                           Expired expired = Expired::refused);
// Only for fetching updates, which prove themselves.
const net::Tls& trust_anyone();

// Asks these HTTPS addresses at once, and blocks for two seconds at most. Updates prove themselves,
// so it does not matter who answers, or who answers first.
ledger::SharedSet ask_for_updates(ledger::SharedSet set, std::span<const net::Address> addresses,
                                  const ledger::Grounds& grounds = {});
// The same, for a caller that must tell no news from no answer.
inline constexpr const char* kNobodyAnswers = "nobody_answers";
Result<ledger::SharedSet> require_updates(ledger::SharedSet set,
                                          std::span<const net::Address> addresses,
                                          const ledger::Grounds& grounds = {});

// The founders, advanced by what the file holds, if it is there.
ledger::SharedSet load_set(const ledger::Charter& charter, const std::filesystem::path& file);
Result<> save_set(const ledger::ValidatorSet& set, const std::filesystem::path& file);

// With no readable file, the reader knows no banks and begins with all of its set.
ledger::Grounds load_grounds(const std::filesystem::path& file);
Result<> save_grounds(const ledger::Grounds& grounds, const std::filesystem::path& file);

}  // namespace pledger::discovery
