// What a transaction of format 4 can carry beside its requests. Only the sender's own box holds
// them, so its other copies and its restores read them, and no counterparty does.
#pragma once

#include "ledger/format.h"
#include "notes/registry.h"

namespace pledger::pool {

// The relation takes any value, so a new series needs no new format. A reader passes over those
// that it does not know.
enum class Series : uint8_t { serial, stamp, knock, refusal, window };
constexpr Series last_value(Series) { return Series{UINT8_MAX}; }

inline constexpr uint64_t kMaxKeyValue = INT64_MAX;  // Of a key's number or its value.

// A request key that stands for no request. Of two transactions that take one key, only the first
// commits, so two copies of a wallet can exclude each other. The ledger forgets a key with the
// window of roots, so the wallet must not take one that it has read on the ledger.
struct NumberedKey {
  Series series{};
  notes::MemberId line = 0;  // The counterparty, if each line has a series of its own.
  uint64_t number = 0;
  uint64_t value = 0;  // It is recorded with the key, and is no part of it.
  bool operator==(const NumberedKey&) const = default;
};

constexpr bool has_numbered_keys(ledger::Format format) { return format >= ledger::Format::v4; }

}  // namespace pledger::pool
