#include "contracts/pool/rules/serial.h"

#include "contracts/pool/rules/batch.h"

namespace pledger::pool {
namespace {

constexpr uint8_t kIndexOfSerials = UINT8_MAX;
constexpr uint8_t kIndexOfKnocks = kIndexOfSerials - 1;
static_assert(kIndexOfKnocks >= kMaxRequestsPerTx);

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

Decision decision_of_knock(const Knock& knock) {
  const Place place{uint64_t{knock.name} << 8U | knock.seconds, kIndexOfKnocks};
  return {{Operation::return_release, to_string(place), {1}, knock.borrower}, Outcome::withdrawn};
}

std::optional<Knock> knock_in(const Decision& decision) {
  if (decision.request.operation != Operation::return_release) return std::nullopt;
  const ledger::Position both = parse_place(decision.request.ref).value_or(Place{}).position;
  const Knock knock{decision.request.to.value_or(0), uint32_t(both >> 8U), uint8_t(both)};
  return decision_of_knock(knock) == decision ? std::optional(knock) : std::nullopt;
}

}  // namespace pledger::pool
