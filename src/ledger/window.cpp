#include "ledger/window.h"

namespace pledger::ledger {

Window::Window(SealNumber newest, std::span<const Root> roots, std::span<const Refusal> refusals)
    : newest_(newest),
      roots_(roots.begin(), roots.end()),
      sealed_(refusals.begin(), refusals.end()) {
  for (const Refusal& refusal : sealed_) refuse(refusal);
}

bool Window::holds(const Anchor& anchor) const {
  return anchor.seal <= newest_ && !has_left(anchor.seal) &&
         roots_[roots_.size() - 1 - (newest_ - anchor.seal)] == anchor.root;
}

const Receipt* Window::refusal_of(const RecordId& id) const {
  const auto found = receipts_.find(id);
  return found == receipts_.end() ? nullptr : &found->second;
}

void Window::refuse(const Refusal& refusal) { receipts_.emplace(refusal.id, refusal.receipt); }

void Window::advance(const Root& root, std::span<const Refusal> refusals) {
  ++newest_;
  roots_.push_back(root);
  if (roots_.size() > kWindowSeals) roots_.pop_front();
  // Unsealed refusals are a prefix of this seal's, since every replica judges the same order.
  for (const Refusal& refusal : refusals) refuse(refusal);
  sealed_.insert(sealed_.end(), refusals.begin(), refusals.end());
  drop_expired();
}

void Window::drop_older_roots() {
  roots_ = {roots_.back()};
  drop_expired();
}

void Window::drop_expired() {
  std::erase_if(sealed_, [&](const Refusal& refusal) {
    if (!has_left(refusal.anchor)) return false;
    receipts_.erase(refusal.id);
    return true;
  });
}

}  // namespace pledger::ledger
