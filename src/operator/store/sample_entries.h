// Spent nullifiers for the store's tests.
#pragma once

#include <gtest/gtest.h>

#include "crypto/hash.h"
#include "store/nullifier_store.h"

namespace pledger::store::sample {

// All share their first 12 bytes, which is far more than a client could grind.
inline ledger::SpentEntry entry(uint64_t serial) {
  ledger::SpentEntry made{.spend = {.position = serial * 0x1234'5678 % (uint64_t{1} << 48)}};
  std::memcpy(made.nullifier.bytes.data() + 12, &serial, sizeof serial);
  if (serial % 6 == 0) made.spend.id = shortened(crypto::hash<ledger::RecordId>("test", serial));
  return made;
}

inline std::vector<ledger::SpentEntry> entries(uint64_t from, uint64_t to) {
  std::vector<ledger::SpentEntry> made;
  for (uint64_t serial = from; serial < to; ++serial) made.push_back(entry(serial));
  return made;
}

// Of the serials from `from` to `to`, exactly those below `held` are found.
inline void expect_holds(NullifierStore& store, uint64_t held, uint64_t from, uint64_t to) {
  for (uint64_t serial = from; serial < to; ++serial) {
    const auto [nullifier, spend] = entry(serial);
    if (serial % 2 == 0) store.foresee({&nullifier, 1});
    ASSERT_TRUE(store.find(nullifier) == (serial < held ? std::optional(spend) : std::nullopt))
        << serial << " of " << held << " held";
    ASSERT_FALSE(serial < held && store.surely_lacks(nullifier)) << serial;
  }
}

inline void settle(NullifierStore& store) {
  while (store.needs_maintenance()) ASSERT_TRUE(store.maintain());
}

// Adds and saves the serials from `from` to `to`, `lot` at a time.
inline void fill(NullifierStore& store, uint64_t from, uint64_t to, uint64_t lot) {
  for (; from < to; from += lot) {
    store.add(entries(from, std::min(from + lot, to)));
    store.freeze({});
    settle(store);
  }
}

}  // namespace pledger::store::sample
