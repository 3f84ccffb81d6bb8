#include "bench/seal_fanout.h"

namespace pledger::bench {

SealFanout::Id SealFanout::subscribe(Loop& loop, Receiver receiver) {
  const std::scoped_lock lock(mutex_);
  subscribers_[++last_id_] = {&loop, std::make_shared<Receiver>(std::move(receiver))};
  return last_id_;
}

void SealFanout::unsubscribe(Id id) {
  const std::scoped_lock lock(mutex_);
  count_full(subscribers_.at(id).backlog.is_full(), false);
  subscribers_.erase(id);
}

void SealFanout::acknowledge(Id id, const wallet::SealView& seal) {
  const std::scoped_lock lock(mutex_);
  wallet::Backlog& backlog = subscribers_.at(id).backlog;
  const bool was_full = backlog.is_full();
  backlog.remove(seal);
  count_full(was_full, backlog.is_full());
}

void SealFanout::publish(const Result<wallet::SharedSeal>& seal) {
  const std::scoped_lock lock(mutex_);
  for (auto& [id, subscriber] : subscribers_) {
    const bool was_full = subscriber.backlog.is_full();
    if (seal) subscriber.backlog.add(**seal);
    count_full(was_full, subscriber.backlog.is_full());
    subscriber.loop->post([receiver = subscriber.receiver, seal] { (*receiver)(seal); });
  }
}

bool SealFanout::is_full() {
  const std::scoped_lock lock(mutex_);
  return full_subscribers_ > 0;
}

void SealFanout::count_full(bool was_full, bool is_full) {
  if (is_full && !was_full) ++full_subscribers_;
  if (was_full && !is_full && --full_subscribers_ == 0) loop_.post(on_room_);
}

}  // namespace pledger::bench
