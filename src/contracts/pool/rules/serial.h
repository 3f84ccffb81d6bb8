// Two copies of a bank's wallet must not both change one line's loans from the same books. So each
// transaction that does so takes the line's next serial. That is a request key, and of two
// transactions with one key only the first commits. The other copy then reads it, and judges again.
#pragma once

#include "contracts/pool/rules/request.h"

namespace pledger::pool {

struct Serial {
  static constexpr uint64_t kLastNumber = UINT64_MAX / notes::kMaxMembers;

  MemberId borrower = 0;
  uint64_t number = 0;
  uint32_t stated_principal = 0;  // See StatedPrincipal. It is in the amount, and not in the key.
  bool operator==(const Serial&) const = default;
};

// The relation knows only requests, so a serial is written as one that does nothing: the withdrawn
// return of a release that cannot exist. It is the last of its transaction, and in no history.
Decision decision_for(const Serial& serial);
std::optional<Serial> serial_in(const Decision& decision);

// A stop, a resumption or terms that commits is followed by a stamp, which is written as a serial
// is. Each line numbers its stamps apart from its serials, so no stop competes with a payback.
// A copy can thus switch a line only once it has read the last switch, and when that was entered.
struct Stamp {
  MemberId borrower = 0;
  uint64_t number = 0;      // At most Serial::kLastNumber.
  uint64_t entered_ms = 1;  // Unix time, as the amount. It is no part of the key.
  bool operator==(const Stamp&) const = default;
};
constexpr bool is_stamped(Operation operation) {
  using enum Operation;
  return operation == stop || operation == resume || operation == terms;
}
Decision decision_of_stamp(const Stamp& stamp);
std::optional<Stamp> stamp_in(const Decision& decision);

// A copy that keeps losing asks the others to give way. It is written as a serial is.
struct Knock {
  MemberId borrower = 0;  // Every such request needs a counterparty, who is not told.
  uint32_t name = 0;
  uint8_t seconds = 0;  // With none, it withdraws the knock of that name.
  bool operator==(const Knock&) const = default;
};
Decision decision_of_knock(const Knock& knock);
std::optional<Knock> knock_in(const Decision& decision);

}  // namespace pledger::pool
