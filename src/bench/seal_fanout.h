// Hands seals to wallets on their own loops, and tells when the slowest has fallen behind.
#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "base/loop.h"
#include "wallet/sync/seal_source.h"

namespace pledger::bench {

// Thread-safe.
class SealFanout {
 public:
  using Id = uint64_t;
  using Receiver = wallet::SealSource::Receiver;

  // `on_room` runs on `loop` when `is_full` has been true and may no longer be.
  SealFanout(Loop& loop, std::function<void()> on_room)
      : loop_(loop), on_room_(std::move(on_room)) {}

  Id subscribe(Loop& loop, Receiver receiver);
  void unsubscribe(Id id);
  // The subscriber is done with a seal.
  void acknowledge(Id id, const wallet::SealView& seal);

  void publish(const Result<wallet::SharedSeal>& seal);
  bool is_full();

 private:
  struct Subscriber {
    Loop* loop = nullptr;
    std::shared_ptr<Receiver> receiver;
    wallet::Backlog backlog;
  };

  void count_full(bool was_full, bool is_full);

  Loop& loop_;
  std::function<void()> on_room_;
  std::mutex mutex_;
  std::map<Id, Subscriber> subscribers_;
  Id last_id_ = 0;
  size_t full_subscribers_ = 0;
};

}  // namespace pledger::bench
