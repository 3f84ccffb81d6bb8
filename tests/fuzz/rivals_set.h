// The one validator whose key signs the rivals fuzzer's first inputs.
#pragma once

#include "ledger/certificate.h"
#include "ledger/validator_set.h"

namespace pledger::fuzz {

inline crypto::Signer only_signer() { return crypto::Signer(crypto::Key(crypto::KeyBytes{{1}})); }

inline ledger::SharedSet set_of_one() {
  return ledger::ValidatorSet::of_founders({.validators = {{.signer = only_signer().key()}}});
}

}  // namespace pledger::fuzz
