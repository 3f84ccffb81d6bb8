#include "validator/commit/holders.h"

#include <set>

#include "crypto/hash.h"

namespace pledger::validator {

HoldingHash hash_of_holding(const ledger::LedgerId& ledger, const ledger::CodedHistory& coded) {
  return crypto::hash<HoldingHash>("pledger.holding", ledger, coded.segments, coded.through,
                                   coded.last);
}

bool is_signed_by_enough_holders(const ledger::ValidatorSet& set, const RecordSegment& command) {
  const std::vector<ledger::Holding>& holdings = command.coded.holdings;
  const size_t voters = set.voters().size();
  if (!ledger::is_coded_among(voters) || holdings.size() != command.signatures.size() ||
      holdings.size() < ledger::holders_needed(voters, ledger::shards_needed(voters))) {
    return false;
  }
  const HoldingHash hash = hash_of_holding(set.ledger(), command.coded);
  std::set<ValidatorId> seen;
  for (size_t at = 0; at < holdings.size(); ++at) {
    const ValidatorId id = holdings[at].holder;
    if (set.phase_of(id) != ledger::Phase::voting || !seen.insert(id).second ||
        !crypto::is_signed_by(set.ever()[id].info.signer, hash, command.signatures[at])) {
      return false;
    }
  }
  return true;
}

}  // namespace pledger::validator
