#pragma once

#include "crypto/cipher.h"
#include "ledger/genesis.h"
#include "validator/batches/by_validator.h"
#include "validator/ports.h"

namespace pledger::validator {

// Shows one validator that another vouches for a digest. It proves nothing to a third, and takes
// one short hash to check.
using PairTag = Blob<16, struct PairTagTag>;
using PairTags = std::vector<PairTag>;  // One for each validator, by id.

// The keys that this validator shares with each of the others, and with nobody else. Thread-safe.
class PairKeys {
 public:
  PairKeys(const ledger::Charter& charter, ValidatorId self, const crypto::Key& envelope);

  void learn(const ledger::ValidatorSet& validators);  // Of joiners. From one thread only.

  ValidatorId self() const { return self_; }
  PairTags tags_for(ByteView digest) const;
  bool is_tagged_by(ValidatorId peer, ByteView digest, const PairTag& tag) const;

 private:
  PairTag tag_of(ValidatorId from, ValidatorId peer, ByteView digest) const;

  ValidatorId self_;
  ByValidator<crypto::Key> keys_;
};

}  // namespace pledger::validator
