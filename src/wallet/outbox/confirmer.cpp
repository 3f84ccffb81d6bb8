#include "wallet/outbox/confirmer.h"

namespace pledger::wallet {

void Confirmer::ask_for(Call wanted) {
  if (wanted <= made_) return;
  is_wanted_ = true;
  if (!std::exchange(is_busy_, true)) loop_.post(lifetime_.guard([this] { call(); }));
}

void Confirmer::call() {
  is_busy_ = std::exchange(is_wanted_, false);
  if (!is_busy_) return;
  ++made_;
  client_.confirm(lifetime_.guard(
      [this, tasks = std::exchange(waiting_, {})](const protocol::Reply& reply) mutable {
        for (Task& task : tasks) follower_.when_reached(reply.receipt.position, std::move(task));
        loop_.after(kPauseBetweenCalls, lifetime_.guard([this] { call(); }));
      }));
}

}  // namespace pledger::wallet
