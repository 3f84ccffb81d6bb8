#include "wallet/sync/audience.h"

namespace pledger::wallet {
namespace {

constexpr size_t kMaxBacklogRows = 64'000;

// A seal without rows still holds about as much memory as this many.
size_t weight_of(const SealView& seal) { return seal.rows.size() + 50; }

}  // namespace

Audience::Id Audience::subscribe(Loop& loop, Receiver receiver) {
  const std::scoped_lock lock(mutex_);
  subscribers_[++last_id_] = {&loop, std::make_shared<Receiver>(std::move(receiver))};
  return last_id_;
}

void Audience::unsubscribe(Id id) {
  const std::scoped_lock lock(mutex_);
  set_backlog(subscribers_.at(id), 0);
  subscribers_.erase(id);
}

void Audience::acknowledge(Id id, const SealView& seal) {
  const std::scoped_lock lock(mutex_);
  Subscriber& subscriber = subscribers_.at(id);
  set_backlog(subscriber, subscriber.backlog_rows - weight_of(seal));
}

void Audience::publish(const Result<SharedSeal>& seal) {
  const std::scoped_lock lock(mutex_);
  for (auto& [id, subscriber] : subscribers_) {
    if (seal) set_backlog(subscriber, subscriber.backlog_rows + weight_of(**seal));
    subscriber.loop->post([receiver = subscriber.receiver, seal] { (*receiver)(seal); });
  }
}

bool Audience::is_full() {
  const std::scoped_lock lock(mutex_);
  return full_subscribers_ > 0;
}

void Audience::set_backlog(Subscriber& subscriber, size_t rows) {
  const bool was_full = std::exchange(subscriber.backlog_rows, rows) > kMaxBacklogRows;
  const bool is_now_full = rows > kMaxBacklogRows;
  if (is_now_full && !was_full) ++full_subscribers_;
  if (was_full && !is_now_full && --full_subscribers_ == 0) loop_.post(on_room_);
}

}  // namespace pledger::wallet
