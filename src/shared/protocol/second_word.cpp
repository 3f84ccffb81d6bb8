#include "protocol/second_word.h"

#include <algorithm>

namespace pledger::protocol {

bool has_second_word(const ledger::ValidatorSet& set, const std::set<ledger::ValidatorId>& heard) {
  // A recovery may have taken ids back since they were heard.
  const std::set ids(heard.begin(), heard.lower_bound(set.ever().size()));
  if (ids.size() < std::min<size_t>(2, set.voters().size())) return false;
  const auto is_of_first = [&](ledger::ValidatorId id) {
    return set.ever()[id].info.operator_name == set.ever()[*ids.begin()].info.operator_name;
  };
  return !std::ranges::all_of(ids, is_of_first) ||
         ledger::is_majority(std::ranges::count_if(set.voters(), is_of_first), set.voters().size());
}

}  // namespace pledger::protocol
