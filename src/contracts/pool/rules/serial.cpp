#include "contracts/pool/rules/serial.h"

#include <algorithm>

#include "contracts/pool/rules/batch.h"

namespace pledger::pool {
namespace {

constexpr uint8_t kIndexOfSerials = UINT8_MAX;
constexpr uint8_t kIndexOfKnocks = kIndexOfSerials - 1;
constexpr uint8_t kIndexOfStamps = kIndexOfKnocks - 1;
static_assert(kIndexOfStamps >= kMaxRequestsPerTx);

}  // namespace

Decision decision_for(const Serial& serial) {
  const Place place{serial.number * notes::kMaxMembers + serial.borrower, kIndexOfSerials};
  const Amount amount{int64_t{1} + serial.stated_principal};
  return {{Operation::return_release, to_string(place), amount, serial.borrower},
          Outcome::withdrawn};
}

std::optional<Serial> serial_in(const Decision& decision) {
  if (decision.request.operation != Operation::return_release) return std::nullopt;
  const ledger::Position both = parse_place(decision.request.ref).value_or(Place{}).position;
  const Serial serial{MemberId(both % notes::kMaxMembers), both / notes::kMaxMembers,
                      uint32_t(decision.request.amount.cents - 1)};
  return decision_for(serial) == decision ? std::optional(serial) : std::nullopt;
}

Decision decision_of_stamp(const Stamp& stamp) {
  const Place place{stamp.number * notes::kMaxMembers + stamp.borrower, kIndexOfStamps};
  const Amount time{int64_t(std::clamp<uint64_t>(stamp.entered_ms, 1, notes::kMaxAmount.cents))};
  return {{Operation::return_release, to_string(place), time, stamp.borrower}, Outcome::withdrawn};
}

std::optional<Stamp> stamp_in(const Decision& decision) {
  if (decision.request.operation != Operation::return_release) return std::nullopt;
  const ledger::Position both = parse_place(decision.request.ref).value_or(Place{}).position;
  const Stamp stamp{MemberId(both % notes::kMaxMembers), both / notes::kMaxMembers,
                    uint64_t(decision.request.amount.cents)};
  return decision_of_stamp(stamp) == decision ? std::optional(stamp) : std::nullopt;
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
