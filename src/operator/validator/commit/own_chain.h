#pragma once

#include <deque>

#include "ledger/certificate.h"
#include "ledger/validator_set.h"
#include "store/stored_ledger.h"

namespace pledger::validator {

// The ledger's newest seal, as the voters after it would sign it.
ledger::SealVote head_vote(const ledger::Ledger& ledger, const ledger::ValidatorSet& set);

// This validator's seals from the newest that it knows to be certified, and the rule for which of
// them may be signed, and by whom. Voters sign nothing past the seal that names their successors,
// and those sign nothing until it is certified. So no seal has two majorities that share nobody.
class OwnChain {
 public:
  OwnChain() = default;
  explicit OwnChain(const ledger::SealVote& head) : seals_{head} {}
  // Reads back from the ledger's head to the seal of `certified`, which is 0 for none. It blocks.
  static OwnChain read(store::StoredLedger& stored, const ledger::ValidatorSet& set,
                       const ledger::SealVote& certified);

  // From `head_vote`, for each seal in turn.
  void add(const ledger::SealVote& seal);
  void note_certified(ledger::SealNumber number);
  // These need no handover, and sign even the seals from before they were named.
  void begin_with(const ledger::Electorate& voters) { earliest_ = voters; }

  ledger::SealNumber head() const { return seals_.back().number; }
  ledger::Electorate signers() const { return std::max(seals_.front().electorate, earliest_); }
  ledger::Electorate present_voters() const {
    return std::max(seals_.back().electorate, earliest_);
  }
  ledger::SealNumber last_to_sign() const;
  std::optional<ledger::SealVote> vote_for(ledger::SealNumber number) const;
  // Whether it is of one of these seals, and from voters who had not been replaced by then.
  bool fits(const ledger::SealVote& vote) const;
  bool contradicts(const ledger::SealVote& vote) const;

 private:
  const ledger::SealVote* find(ledger::SealNumber number) const;

  std::deque<ledger::SealVote> seals_;
  ledger::Electorate earliest_;
};

}  // namespace pledger::validator
