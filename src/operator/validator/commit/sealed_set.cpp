#include "validator/commit/sealed_set.h"

#include "base/codec.h"
#include "ledger/starts.h"

namespace pledger::validator {

SharedSealedSet read_sealed_set(const ledger::Charter& charter, const ledger::Fields& fields,
                                const SharedSealedSet& last) {
  const ledger::Voters voters = ledger::voters_of(fields, charter.validators.size());
  SealedSet sealed{.set = ledger::advanced(
                       last ? last->set : ledger::ValidatorSet::of_founders(charter), fields),
                   .membership = {voters.present, voters.next},
                   .changes = last ? last->changes : 0};
  while (fields.contains(ledger::kSystem, ledger::kValidatorChangesField,
                         encode(uint64_t{sealed.changes}))) {
    ++sealed.changes;
  }
  const Bytes* awaited = last && last->call_off ? fields.find(last->call_off->key) : nullptr;
  const bool was_called_off = awaited != nullptr && *awaited == last->call_off->value;
  if (last && sealed.set == last->set && sealed.membership == last->membership &&
      sealed.changes == last->changes && !was_called_off) {
    return last;
  }
  const ledger::WantedValidators wanted(charter, fields);
  sealed.next = next_update(*sealed.set, wanted, voters);
  sealed.wanted = wanted.ids();
  sealed.old_disks = old_disks_of(*sealed.set, fields);
  sealed.growth_limit = growth_limit(sealed.set->fewest_voters(), fields);
  sealed.call_off = wanted.due_call_off();
  // Joiners that had voted could no longer be called off.
  if (sealed.call_off && sealed.next && sealed.next->voters != sealed.set->voters()) {
    sealed.next.reset();
  }
  const size_t next_voters = (sealed.next ? sealed.next->voters : sealed.set->voters()).size();
  sealed.next_old_disks =
      old_disks_of(next_voters, std::min(next_voters, sealed.set->fewest_voters()), fields).bound();
  return std::make_shared<const SealedSet>(std::move(sealed));
}

order::Roll roll_of(const SealedSet& sealed, const ledger::Fields& fields) {
  order::Roll roll{.membership = sealed.membership, .old_disks = sealed.old_disks.bound()};
  for (const auto& [key, value] : fields.entries(ledger::kSystem, ledger::kStartsField)) {
    const auto node = decode<order::NodeId>(key.item.value_or(Bytes{}));
    const auto nonce = decode<order::Nonce>(*value);
    if (node && nonce) roll.starts.push_back({*node, *nonce});
  }
  std::ranges::sort(roll.starts, {}, &order::Start::node);
  return roll;
}

}  // namespace pledger::validator
