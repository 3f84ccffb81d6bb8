// Holds a chain of seals to what validators say of it in their replies. No I/O.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <utility>

#include "ledger/seal.h"

namespace pledger::wallet {

// Two different seals with this number have each been signed or vouched for.
Error contradiction(ledger::SealNumber seal);

// One seal vouches for all before it. A validator that contradicts the chain is only noted, since
// it may be the faulty one, and must not be able to stop a wallet. A second ends the matter.
class Claims {
 public:
  // The chain ends with this seal.
  Claims(ledger::SealNumber last, const ledger::SealHash& hash) { restart_at(last, hash); }

  struct Claim {
    uint32_t validator = 0;
    ledger::SealNumber seal = 0;
    ledger::SealHash hash;
  };
  // Fails for good if the chain is contradicted. Among fewer than three `voters`, one is enough.
  Result<> add(const Claim& claim, size_t voters);
  // Fails with `bad_seal`, a few times, if the next seal is not the one that a validator named.
  // Any other error is for good.
  Result<> check_next(const ledger::SealHash& hash);
  void extend(const ledger::SealHash& hash);
  void restart_at(ledger::SealNumber last, const ledger::SealHash& hash);

  const ledger::SealHash& last_hash() const { return hashes_.back(); }
  // Whether a validator has dissented since this was last asked. Another should then be heard.
  bool take_new_dissent() { return std::exchange(has_new_dissent_, false); }

 private:
  Result<> note_dissent(const Claim& claim);

  ledger::SealNumber last_ = 0;
  std::deque<ledger::SealHash> hashes_;  // Of the last seals, newest last.
  std::map<uint32_t, Claim> awaited_;    // For seals to come, by validator.
  std::set<uint32_t> dissenters_;
  size_t most_dissenters_ = 0;
  bool has_new_dissent_ = false;
  size_t rejections_ = 0;  // Of the next seal.
};

}  // namespace pledger::wallet
