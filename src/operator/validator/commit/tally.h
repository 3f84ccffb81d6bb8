#pragma once

#include <map>

#include "validator/commit/certificate_messages.h"
#include "validator/commit/own_chain.h"

namespace pledger::validator {

// The signatures and certificates that peers have sent, none of which has been checked. Each peer
// has its own room, so none can crowd out another's.
class Tally {
 public:
  struct Candidate {
    ledger::Certificate certificate;
    std::optional<ledger::ValidatorId> sender;  // None if it was put together here.
  };

  void add(ledger::ValidatorId from, const SealSigned& signature);
  void add(ledger::ValidatorId from, ledger::Certificate certificate);
  void forget(ledger::ValidatorId signer, ledger::SealNumber number);

  // The newest certificate of one of `own` that would replace `held`, if it should pass its check.
  // It forgets what could not. A peer's is given only once.
  std::optional<Candidate> take_best(const OwnChain& own, const ledger::SealVote& held,
                                     const ledger::ValidatorSet& set);

 private:
  std::optional<Candidate> take_sent(const OwnChain& own, const ledger::SealVote& held);

  std::map<ledger::ValidatorId, std::map<ledger::SealNumber, SealSigned>> signatures_;
  std::map<ledger::ValidatorId, std::map<ledger::SealNumber, ledger::Certificate>> certificates_;
};

}  // namespace pledger::validator
