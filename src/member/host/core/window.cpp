#include "host/core/window.h"

#include "base/check.h"

namespace pledger::host {

Bridge Window::bridge_from(const Edge& edge) {
  Bridge bridge;
  for (const auto& node : edge) {
    if (node->hash) bridge.push_back({node->id, *node->hash});
  }
  return bridge;
}

SharedSeal Window::lost_head_since(ledger::Epoch epoch) const {
  for (const SharedSeal& lost : lost_heads_) {
    if (ledger::epoch_start_of(lost->fields).epoch >= epoch) return lost;
  }
  return nullptr;
}

void Window::add(Seat seat, Addressee& addressee) {
  PLEDGER_CHECK(addressees_.emplace(seat, &addressee).second);
}

std::vector<Seat> Window::take(Post post) {
  std::vector<Seat> absent = hand_out(std::move(post));
  if (!is_level_ || !head_) return absent;
  for (Task& task : std::exchange(awaiting_level_, {})) task();
  return absent;
}

std::vector<Seat> Window::hand_out(Post post) {
  is_level_ = post.is_level;
  is_in_outage_ = post.is_in_outage;
  lost_heads_ = std::move(post.lost_heads);
  failure_ = std::move(post.failure);
  if (!post.head && head_) {
    for (const auto& [seat, addressee] : addressees_) addressee->fall_behind();
  }
  std::vector<Seat> absent;
  for (const auto& [seat, parcel] : post.mail) {
    if (!addressees_.contains(seat)) {
      absent.push_back(seat);
    } else if (!parcel) {
      addressees_.at(seat)->fall_behind();
    }
  }
  if (head_ == post.head) return absent;
  last_head_ = std::exchange(head_, post.head);
  move_edge(post.bridge);
  if (!head_) return absent;

  std::set<Seat> told = std::exchange(watching_, {});
  for (const auto& [seat, parcel] : post.mail) told.insert(seat);
  // Any of them may have been admitted, or given a new key.
  if (!last_head_ || last_head_->members != head_->members) {
    for (const auto& [seat, addressee] : addressees_) told.insert(seat);
  }
  for (const Seat seat : told) {
    if (!addressees_.contains(seat)) continue;
    const auto mail = post.mail.find(seat);
    addressees_.at(seat)->on_head(mail != post.mail.end() && mail->second ? &*mail->second
                                                                          : nullptr);
  }
  return absent;
}

void Window::move_edge(const Bridge& bridge) {
  const std::shared_ptr<const Edge> old = std::exchange(edge_, nullptr);
  if (!head_) return;
  auto edge = old ? std::make_shared<Edge>(*old) : std::make_shared<Edge>();
  for (const auto& [id, hash] : old ? bridge : Bridge()) {
    PLEDGER_CHECK((*edge)[id.level]->id == id);
    (*edge)[id.level]->hash = hash;
  }
  for (size_t level = 0; level < edge->size(); ++level) {
    wallet::NodeId right = wallet::NodeId::above(head_->header.end, level);
    right.index |= 1;
    std::shared_ptr<Awaited>& awaited = (*edge)[level];
    if (!awaited || awaited->id != right) awaited = std::make_shared<Awaited>(right);
  }
  edge_ = std::move(edge);
}

}  // namespace pledger::host
