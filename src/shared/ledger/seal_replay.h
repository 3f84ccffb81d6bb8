// Makes a seal again from its records, for one who takes nobody's word for it.
#pragma once

#include "ledger/ledger.h"
#include "ledger/validator_set.h"

namespace pledger::ledger {

class SealReplay {
 public:
  // Both must outlive it.
  SealReplay(const Charter& charter, Ledger& ledger);

  // Judges the next seal's records and all that the validators wrote in it, but no proof. It fails
  // with `invalid_seal` unless that gives the very seal, and the ledger is then of no more use.
  Result<> replay(const Seal& seal, std::vector<Record> records);
  // Ledger::begin_epoch, unless the link does not hold or is not for this ledger as it stands.
  Result<Sealed> begin_epoch(const SignedUpdate& link);
  const ValidatorSet& validators() const { return *validators_; }

 private:
  Result<> make(const Seal& seal, std::vector<Record> records);
  Result<> judge(std::vector<Record> records);
  Result<> record_validators(const Seal& seal);
  bool is_due_call_off(const FieldChange& change) const;
  bool is_ordered(const SetUpdate& update) const;
  bool has_enough_holders(const CodedHistory& coded) const;

  const Charter& charter_;
  Ledger& ledger_;
  SharedSet validators_;
};

tl::unexpected<Error> invalid_seal(SealNumber seal, std::string_view why);

}  // namespace pledger::ledger
