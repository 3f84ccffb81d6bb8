#include "validator/commit/sealed_set.h"

#include "base/codec.h"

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
  if (last && sealed.set == last->set && sealed.membership == last->membership &&
      sealed.changes == last->changes) {
    return last;
  }
  sealed.next = next_update(*sealed.set, ledger::WantedValidators(charter, fields), voters);
  return std::make_shared<const SealedSet>(std::move(sealed));
}

}  // namespace pledger::validator
