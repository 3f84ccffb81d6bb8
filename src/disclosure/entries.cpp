#include "disclosure/entries.h"

#include "contracts/pool/wallet/state_of.h"

namespace pledger::disclosure {
namespace {

using namespace consortium;

pool::Outcome outcome_in(const Json& object) {
  const std::string text = text_in(object, "outcome");
  for (uint8_t value = 0; value <= static_cast<uint8_t>(last_value(pool::Outcome{})); ++value) {
    if (text == to_string(pool::Outcome{value})) return pool::Outcome{value};
  }
  reject_field("outcome", "no request has this outcome");
}

}  // namespace

std::optional<pool::Effects> read_effects(const wallet::SealView& seal,
                                          const wallet::Finding& finding,
                                          const notes::ViewingKey& key) {
  const notes::MemberId self = seal.registry().find(address_of(key))->id;
  return finding.sender == self
             ? read_own(*pool::state_of(seal), key, self, *finding.scan, *finding.detail)
             : read_received(*pool::state_of(seal), key, self, finding.sender, *finding.scan);
}

Json balances_json(const pool::Balances& balances) {
  return {{"limit", to_string(balances.limit())},
          {"drawn", to_string(balances.drawn)},
          {"cash", to_string(balances.cash)}};
}

Json decision_json(const pool::Decision& decision, const notes::Registry& registry) {
  const pool::Request& request = decision.request;
  Json fields{{"operation", to_string(request.operation)},
              {"ref", request.ref},
              {"round", request.round},
              {"amount", to_string(request.amount)},
              {"outcome", to_string(decision.outcome)}};
  if (request.to) fields["to"] = registry.members().at(*request.to).name;
  return fields;
}

pool::Decision decision_in(const Json& object, const notes::Registry& registry) {
  pool::Request request{
      .operation = value_in("operation", pool::parse_operation(text_in(object, "operation"))),
      .ref = text_in(object, "ref"),
      .amount = amount_in(object, "amount"),
      .round = static_cast<uint16_t>(number_in(object, "round", UINT16_MAX))};
  if (object.contains("to")) request.to = member_in(object, "to", registry);
  return {std::move(request), outcome_in(object)};
}

notes::MemberId member_in(const Json& object, const std::string& key,
                          const notes::Registry& registry) {
  const notes::Member* member = registry.find(text_in(object, key));
  if (member == nullptr) reject_field(key, "no member has this name");
  return member->id;
}

}  // namespace pledger::disclosure
