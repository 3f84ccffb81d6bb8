// The numbered keys by which the copies of a bank's wallet take turns on a line.
#pragma once

#include <algorithm>

#include "contracts/pool/rules/numbered_key.h"
#include "contracts/pool/rules/request.h"

namespace pledger::pool {

// Two copies must not both change one line's loans from the same books. So before format 4, each
// transaction that does so takes the line's next serial. The other copy then reads it, and judges
// again.
struct Serial {
  static constexpr uint64_t kLastNumber = UINT64_MAX / notes::kMaxMembers;

  MemberId borrower = 0;
  uint64_t number = 0;
  uint32_t stated_principal = 0;  // See StatedPrincipal. It is no part of the key.
  bool operator==(const Serial&) const = default;
};
inline NumberedKey key_of(const Serial& serial) {
  return {Series::serial, serial.borrower, serial.number, serial.stated_principal};
}
inline Serial serial_of(const NumberedKey& key) {
  return {key.line, key.number, uint32_t(key.value)};
}

// From format 4 a line has a *window* of so many chains of keys, and a transaction that books its
// loans takes the next key of one chain, or of all. See journal/a-window-of-keys.md.
inline constexpr size_t kWindowChains = 8;
struct WindowKey {
  MemberId borrower = 0;
  uint64_t chain = 0;
  uint64_t turn = 0;  // In that chain.
};
inline NumberedKey key_of(const WindowKey& key) {
  return {Series::window, key.borrower, key.turn * kWindowChains + key.chain};
}
inline WindowKey window_key_of(const NumberedKey& key) {
  return {key.line, key.number % kWindowChains, key.number / kWindowChains};
}

// A stop, a resumption or terms that commits takes a stamp, and a transaction lists its stamps in
// the order of those requests. Each line numbers its stamps apart from its serials, so no stop
// competes with a payback. A copy can thus switch a line only once it has read the last switch.
struct Stamp {
  MemberId borrower = 0;
  uint64_t number = 0;  // At most Serial::kLastNumber.
  // For terms, the end of the ledger at their entry, or kMaxKeyValue if that is not known. It is no
  // part of the key. Release 0.6 writes and reads a Unix time here.
  uint64_t entry = 1;
  bool operator==(const Stamp&) const = default;
};
constexpr bool is_stamped(Operation operation) {
  using enum Operation;
  return operation == stop || operation == resume || operation == terms;
}
// A stop is always taken. These two need fresh books.
constexpr bool could_undo_a_switch(Operation operation) {
  return operation == Operation::resume || operation == Operation::terms;
}
inline bool takes_a_stamp(const Decision& decision) {
  return decision.outcome == Outcome::committed && is_stamped(decision.request.operation);
}
inline NumberedKey key_of(const Stamp& stamp) {
  return {Series::stamp, stamp.borrower, stamp.number, std::min(stamp.entry, kMaxKeyValue)};
}
inline Stamp stamp_of(const NumberedKey& key) { return {key.line, key.number, key.value}; }

// A copy that keeps losing asks the others to give way.
struct Knock {
  MemberId borrower = 0;  // Before format 4 it needs a counterparty, who is not told.
  uint32_t name = 0;
  uint8_t seconds = 0;  // With none, it withdraws the knock of that name.
  bool operator==(const Knock&) const = default;
};
// A knock and its withdrawal take different keys.
inline NumberedKey key_of(const Knock& knock) {
  return {Series::knock, knock.borrower, uint64_t{knock.name} << 8U | knock.seconds};
}
inline Knock knock_of(const NumberedKey& key) {
  return {key.line, uint32_t(key.number >> 8U), uint8_t(key.number)};
}

}  // namespace pledger::pool
