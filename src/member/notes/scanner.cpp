#include "notes/scanner.h"

#include <algorithm>

#include "base/parallel.h"

namespace pledger::notes {

Scanner::Scanner(const ViewingKey& key, MemberId self) : key_(key), self_(self) {
  search_.add({self, self}, Channel::own(key).tag_key());
}

void Scanner::meet(const Registry& registry) {
  const Member* self = registry.find(self_);
  if (self == nullptr) return;  // Nothing was sent to a member before it was admitted.
  if (registry.key_count() <= key_count_) return;
  const Members& others = self->role == Role::bank ? registry.members() : registry.banks();
  struct Meeting {
    const Member* other;
    KeyNumber number;
    std::optional<TagKey> tag_key{};
  };
  std::vector<Meeting> meetings;
  for (const Member* other : others.changed_since(met_)) {
    if (!may_deal(*self, *other)) continue;
    const Member* before = met_.find(other->id);
    for (KeyNumber number = before != nullptr ? before->key_number() + 1 : 0;
         number <= other->key_number(); ++number) {
      meetings.push_back({other, number});
    }
  }
  constexpr size_t kMostOnOneThread = 2000;
  const size_t threads = meetings.size() <= kMostOnOneThread ? 1 : usable_cores();
  for_each_index(meetings.size(), threads, [&](size_t index) {
    auto& [other, number, tag_key] = meetings[index];
    if (const auto channel = Channel::from(other->id, other->keys_at(number), key_, self_))
      tag_key = channel->tag_key();
  });
  for (const auto& [other, number, tag_key] : meetings) {
    if (tag_key) search_.add({other->id, self_}, *tag_key);
  }
  met_ = others;
  key_count_ = registry.key_count();
}

std::vector<Match> Scanner::find(const TagColumns& tags) const {
  std::vector<Match> matches;
  for (const RowHit& hit : search_.find(tags)) matches.push_back({hit.row, hit.ends.sender});
  return matches;
}

}  // namespace pledger::notes
