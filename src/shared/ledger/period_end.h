// An act may name a time at which a contract's period ends. Readers take the contract's state at
// the first seal from that time. So the leader keeps that seal empty, and no wallet skips it.
#pragma once

#include <map>

#include "base/codec.h"
#include "ledger/act.h"

namespace pledger::ledger {

inline constexpr const char* kPeriodEndField = "period_end";  // An encoded Naming.

struct Naming {
  uint64_t act = 0;
  uint64_t unix_time_ms = 0;
  bool operator==(const Naming&) const = default;
};

inline std::map<ContractId, Naming> namings_in(const Fields& fields) {
  std::map<ContractId, Naming> namings;
  for (const FieldChange& deployed : fields.entries(kSystem, kContractsField)) {
    const Result<ContractId> contract = decode<ContractId>(deployed.key.item.value_or(Bytes{}));
    if (!contract) continue;
    const Result<Naming> naming = decode<Naming>(fields.value(*contract, kPeriodEndField));
    if (naming) namings[*contract] = *naming;
  }
  return namings;
}

// The earliest time after `unix_time_ms` that is named for any contract.
inline std::optional<uint64_t> next_period_end(const Fields& fields, uint64_t unix_time_ms) {
  std::optional<uint64_t> next;
  for (const auto& [contract, naming] : namings_in(fields)) {
    if (naming.unix_time_ms <= unix_time_ms) continue;
    next = std::min(next.value_or(UINT64_MAX), naming.unix_time_ms);
  }
  return next;
}

}  // namespace pledger::ledger
