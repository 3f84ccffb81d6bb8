#include "ledger/window.h"

namespace pledger::ledger {

Window::Window(SealNumber newest, std::span<const Root> roots, std::span<const Abort> aborts)
    : newest_(newest), roots_(roots.begin(), roots.end()), sealed_(aborts.begin(), aborts.end()) {
  PLEDGER_CHECK(roots_.size() <= std::min<SealNumber>(newest_, kWindowSeals));
  for (const Abort& entry : sealed_) add(entry);
}

bool Window::holds(const Anchor& anchor) const {
  return anchor.seal <= newest_ && !has_left(anchor.seal) &&
         roots_[roots_.size() - 1 - (newest_ - anchor.seal)] == anchor.root;
}

const Receipt* Window::abort_of(const RecordId& id) const {
  const auto found = receipts_.find(id);
  return found == receipts_.end() ? nullptr : &found->second;
}

void Window::add(const Abort& entry) { receipts_.emplace(entry.id, entry.receipt); }

void Window::advance(const Root& root, std::span<const Abort> aborts) {
  ++newest_;
  roots_.push_back(root);
  if (roots_.size() > kWindowSeals) roots_.pop_front();
  // Unsealed aborts are a prefix of this seal's, since every replica judges the same order.
  for (const Abort& entry : aborts) add(entry);
  sealed_.insert(sealed_.end(), aborts.begin(), aborts.end());
  drop_expired();
}

void Window::drop_older_roots() {
  PLEDGER_CHECK(!roots_.empty());
  roots_ = {roots_.back()};
  drop_expired();
}

void Window::drop_expired() {
  std::erase_if(sealed_, [&](const Abort& entry) {
    if (!has_left(entry.anchor)) return false;
    receipts_.erase(entry.id);
    return true;
  });
}

}  // namespace pledger::ledger
