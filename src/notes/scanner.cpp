#include "notes/scanner.h"

#include <algorithm>

namespace pledger::notes {
namespace {

template <class T>
std::vector<T> column(std::span<const ledger::ScanRow> rows, T ledger::Delivery::* field) {
  std::vector<T> values(rows.size());
  std::ranges::transform(rows, values.begin(),
                         [&](const ledger::ScanRow& row) { return row.delivery.*field; });
  return values;
}

}  // namespace

TagColumns tags_of(std::span<const ledger::ScanRow> rows) {
  using ledger::Delivery;
  return {column(rows, &Delivery::salt), column(rows, &Delivery::own_tag),
          column(rows, &Delivery::peer_tag)};
}

Scanner::Scanner(const ViewingKey& key, MemberId self)
    : key_(key), self_(self), own_tag_key_(Channel::own(key).tag_key()) {}

void Scanner::meet(const Registry& registry) {
  const Member* self = registry.find(self_);
  if (self == nullptr) return;  // Nothing was sent to a member before it was admitted.
  keys_met_.resize(std::max(keys_met_.size(), registry.members().size()));
  for (const Member& other : registry.members()) {
    if (!may_deal(*self, other)) continue;
    for (KeyNumber& met = keys_met_[other.id]; met <= other.key_number(); ++met) {
      if (const auto channel = Channel::from(other.id, other.keys_at(met), key_, self_)) {
        senders_.push_back(other.id);
        sender_tag_keys_.push_back(channel->tag_key());
      }
    }
  }
}

std::vector<Match> Scanner::find(const TagColumns& tags) const {
  std::vector<Match> matches;
  for (const TagHit hit : find_tags({&own_tag_key_, 1}, tags.salts, tags.own)) {
    matches.push_back({hit.salt, self_});
  }
  for (const TagHit hit : find_tags(sender_tag_keys_, tags.salts, tags.peer)) {
    matches.push_back({hit.salt, senders_[hit.key]});
  }
  std::ranges::sort(matches, {}, [](Match match) { return std::pair(match.row, match.sender); });
  return matches;
}

}  // namespace pledger::notes
