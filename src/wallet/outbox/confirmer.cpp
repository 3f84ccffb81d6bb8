#include "wallet/outbox/confirmer.h"

namespace pledger::wallet {
namespace {

// With a seal's wait, an answer still comes well within a proof's second.
constexpr Duration kPauseBetweenCalls = std::chrono::milliseconds(500);

}  // namespace

void Confirmer::ask(Task task) {
  if (!next_) next_.emplace();
  if (task) next_->push_back(std::move(task));
  if (!std::exchange(is_busy_, true)) loop_.post(lifetime_.guard([this] { call(); }));
}

void Confirmer::call() {
  is_busy_ = next_.has_value();
  if (!is_busy_) return;
  client_.confirm(lifetime_.guard(
      [this, tasks = *std::exchange(next_, std::nullopt)](const protocol::Reply& reply) mutable {
        for (Task& task : tasks) follower_.when_reached(reply.receipt.position, std::move(task));
        loop_.after(kPauseBetweenCalls, lifetime_.guard([this] { call(); }));
      }));
}

}  // namespace pledger::wallet
