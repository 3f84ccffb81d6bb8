#include "contracts/pool/rules/serial.h"

#include "contracts/pool/rules/batch.h"

namespace pledger::pool {
namespace {

constexpr uint8_t kIndexOfSerials = UINT8_MAX;
static_assert(kIndexOfSerials >= kMaxRequestsPerTx);

}  // namespace

Decision decision_for(const Serial& serial) {
  const Place place{serial.number * notes::kMaxMembers + serial.borrower, kIndexOfSerials};
  return {{Operation::return_release, to_string(place), {1}, serial.borrower}, Outcome::withdrawn};
}

std::optional<Serial> serial_in(const Decision& decision) {
  if (decision.request.operation != Operation::return_release) return std::nullopt;
  const ledger::Position both = parse_place(decision.request.ref).value_or(Place{}).position;
  const Serial serial{MemberId(both % notes::kMaxMembers), both / notes::kMaxMembers};
  return decision_for(serial) == decision ? std::optional(serial) : std::nullopt;
}

}  // namespace pledger::pool
