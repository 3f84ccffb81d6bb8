#include "contracts/pool/rules/earlier/disguises.h"

#include <algorithm>
#include <utility>

namespace pledger::pool {
namespace {

constexpr uint8_t kIndexOfSerials = UINT8_MAX;
constexpr uint8_t kIndexOfKnocks = kIndexOfSerials - 1;
constexpr uint8_t kIndexOfStamps = kIndexOfKnocks - 1;
static_assert(kIndexOfStamps >= ledger::kRequestKeysPerTx);

Decision withdrawn_return(const Place& place, int64_t cents, MemberId to) {
  return {{Operation::return_release, to_string(place), {cents}, to}, Outcome::withdrawn};
}

}  // namespace

Decision decision_for(const Serial& serial) {
  return withdrawn_return({serial.number * notes::kMaxMembers + serial.borrower, kIndexOfSerials},
                          int64_t{1} + serial.stated_principal, serial.borrower);
}

Decision decision_of_stamp(const Stamp& stamp) {
  return withdrawn_return({stamp.number * notes::kMaxMembers + stamp.borrower, kIndexOfStamps},
                          int64_t(std::clamp<uint64_t>(stamp.entry, 1, notes::kMaxAmount.cents)),
                          stamp.borrower);
}

Decision decision_of_knock(const Knock& knock) {
  return withdrawn_return({uint64_t{knock.name} << 8U | knock.seconds, kIndexOfKnocks}, 1,
                          knock.borrower);
}

std::optional<Decision> disguise_of(const NumberedKey& key) {
  switch (key.series) {
    case Series::serial:
      return decision_for(serial_of(key));
    case Series::stamp:
      return decision_of_stamp(stamp_of(key));
    case Series::knock:
      return decision_of_knock(knock_of(key));
    default:
      return std::nullopt;
  }
}

std::optional<NumberedKey> key_disguised_as(const Decision& decision) {
  const LedgerRequest& request = decision.request;
  if (request.operation != Operation::return_release) return std::nullopt;
  const auto [both, index] = parse_place(request.ref).value_or(Place{});
  const auto borrower = MemberId(both % notes::kMaxMembers);
  const uint64_t number = both / notes::kMaxMembers;
  const NumberedKey key =
      index == kIndexOfSerials
          ? key_of(Serial{borrower, number, uint32_t(request.amount.cents - 1)})
      : index == kIndexOfStamps
          ? key_of(Stamp{borrower, number, uint64_t(request.amount.cents)})
          : key_of(Knock{request.to.value_or(0), uint32_t(both >> 8U), uint8_t(both)});
  return disguise_of(key) == decision ? std::optional(key) : std::nullopt;
}

Result<std::vector<Decision>> with_disguised(std::span<const Decision> decisions,
                                             std::span<const NumberedKey> keys) {
  std::vector<Decision> stamps;
  std::vector<Decision> last;
  for (const NumberedKey& key : keys) {
    std::optional<Decision> disguise = disguise_of(key);
    if (!disguise) return fail("old_format", "this kind of numbered key needs format 4");
    (key.series == Series::stamp ? stamps : last).push_back(std::move(*disguise));
  }
  std::vector<Decision> all;
  auto stamp = stamps.begin();
  for (const Decision& decision : decisions) {
    all.push_back(decision);
    if (takes_a_stamp(decision) && stamp != stamps.end()) all.push_back(*stamp++);
  }
  all.insert(all.end(), last.begin(), last.end());
  return all;
}

std::vector<NumberedKey> take_disguised(std::vector<Decision>& decisions) {
  std::vector<NumberedKey> keys;
  for (Decision& decision : std::exchange(decisions, {})) {
    const std::optional<NumberedKey> key = key_disguised_as(decision);
    const bool is_stamp = key && key->series == Series::stamp && !decisions.empty();
    is_stamp ? keys.push_back(*key) : decisions.push_back(std::move(decision));
  }
  const auto last = decisions.empty() ? std::nullopt : key_disguised_as(decisions.back());
  if (last && last->series != Series::stamp) {
    keys.push_back(*last);
    decisions.pop_back();
  }
  return keys;
}

}  // namespace pledger::pool
