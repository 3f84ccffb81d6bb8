#include "notes/scanner.h"

#include <algorithm>

namespace pledger::notes {

Scanner::Scanner(const ViewingKey& key, MemberId self) : key_(key), self_(self) {
  search_.add({self, self}, Channel::own(key).tag_key());
}

void Scanner::meet(const Registry& registry) {
  const Member* self = registry.find(self_);
  if (self == nullptr) return;  // Nothing was sent to a member before it was admitted.
  keys_met_.resize(std::max(keys_met_.size(), registry.members().size()));
  for (const Member& other : registry.members()) {
    if (!may_deal(*self, other)) continue;
    for (KeyNumber& met = keys_met_[other.id]; met <= other.key_number(); ++met) {
      if (const auto channel = Channel::from(other.id, other.keys_at(met), key_, self_)) {
        search_.add({other.id, self_}, channel->tag_key());
      }
    }
  }
}

std::vector<Match> Scanner::find(const TagColumns& tags) const {
  std::vector<Match> matches;
  for (const RowHit& hit : search_.find(tags)) matches.push_back({hit.row, hit.ends.sender});
  return matches;
}

}  // namespace pledger::notes
