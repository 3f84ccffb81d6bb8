#include "notes/similar_names.h"

#include <absl/container/btree_set.h>
#include <absl/hash/hash.h>

namespace pledger::notes {
namespace {

// It only ever grows, so it may also suggest a member of another registry.
struct LooksIndex {
  std::mutex mutex;
  Members indexed;
  absl::btree_set<std::pair<size_t, MemberId>> by_hash;
};

}  // namespace

std::vector<std::string> names_like(std::span<const std::string> names, const Members& members) {
  static LooksIndex index;
  const absl::Hash<std::string> hash;
  const std::scoped_lock lock(index.mutex);
  for (const Member* member : members.changed_since(index.indexed)) {
    for (const std::string& looks : appearances_of(member->name))
      index.by_hash.emplace(hash(looks), member->id);
  }
  index.indexed = members;
  std::vector<std::string> alike;
  for (const std::string& name : names) {
    for (const std::string& looks : appearances_of(name)) {
      for (auto entry = index.by_hash.lower_bound({hash(looks), 0});
           entry != index.by_hash.end() && entry->first == hash(looks); ++entry) {
        if (const Member* member = members.find(entry->second)) alike.push_back(member->name);
      }
    }
  }
  return alike;
}

}  // namespace pledger::notes
