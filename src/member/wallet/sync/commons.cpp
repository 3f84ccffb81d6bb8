#include "wallet/sync/commons.h"

namespace pledger::wallet {
namespace {

// A wallet that is more acts behind than this works the state out for itself until it is nearer.
constexpr size_t kMostStates = 256;

}  // namespace

Commons::Commons(const SealView& base) : base_hash_(hash_of(base.header)), base_(base.fields) {
  offer(base);
}

bool Commons::lend_to(SealView& view) const {
  const ledger::SealHash hash = hash_of(view.header);
  const std::scoped_lock lock(mutex_);
  const auto found = states_.find(hash);
  if (found == states_.end()) return false;
  view.fields = found->second.fields;
  view.members = found->second.members;
  view.cache = found->second.cache;
  return true;
}

void Commons::offer(const SealView& view) {
  const ledger::SealHash hash = hash_of(view.header);
  const std::scoped_lock lock(mutex_);
  if (!states_.emplace(hash, State{view.fields, view.members, view.cache}).second) return;
  oldest_first_.push_back(hash);
  if (oldest_first_.size() <= kMostStates) return;
  states_.erase(oldest_first_.front());
  oldest_first_.pop_front();
}

bool Commons::has_passed_acts(const ledger::SealHeader& seal) const {
  const std::scoped_lock lock(mutex_);
  const auto found = states_.find(hash_of(seal));
  return found != states_.end() && found->second.has_passed_acts;
}

void Commons::note_passed_acts(const ledger::SealHeader& seal) {
  const std::scoped_lock lock(mutex_);
  const auto found = states_.find(hash_of(seal));
  if (found != states_.end()) found->second.has_passed_acts = true;
}

}  // namespace pledger::wallet
