#include "wallet/outbox/confirmer.h"

namespace pledger::wallet {

Confirmer::~Confirmer() {
  for (auto& [call, out] : out_) out.cancel();
}

// In a later task, so that all who ask in this one share the call.
void Confirmer::ask_for(Call wanted) {
  if (wanted <= made_ || std::exchange(is_wanted_, true)) return;
  loop_.post(lifetime_.guard([this] { call_if_due(); }));
}

void Confirmer::call_if_due() {
  constexpr size_t kMostOut = 2;
  // A call that is out for so long meets an outage or an overload, and another would not help.
  constexpr Duration kLongestOverlap = std::chrono::seconds(1);
  const Instant now = loop_.now();
  if (!is_wanted_ || out_.size() >= (now < called_at_ + kLongestOverlap ? kMostOut : 1)) return;
  if (now < called_at_ + kLeastGap) return alarm_.ring_by(called_at_ + kLeastGap);
  is_wanted_ = false;
  called_at_ = now;
  const auto on_answer = [this, call = ++made_](const protocol::Reply& reply) {
    run_at(reply.receipt.position, std::move(out_.extract(call).mapped().tasks));
    call_if_due();
  };
  out_[made_] = {std::exchange(waiting_, {}),
                 client_.canceller(client_.confirm(lifetime_.guard(on_answer)))};
}

// A false position may never be reached, so one that the feed does not show is asked for again, in
// the way that no liar can hang. That depends only on the public feed, and so shows no refusal.
void Confirmer::run_at(ledger::Position position, std::vector<Task> tasks) {
  constexpr std::chrono::seconds kPatienceForFeed{10};
  const auto left = std::make_shared<std::vector<Task>>(std::move(tasks));
  const auto await = [this, left](ledger::Position end) {
    follower_.need_mail_before(end);
    if (left->empty()) return;
    follower_.when_reached(end, [left] {
      for (Task& task : std::exchange(*left, {})) task();
    });
  };
  const auto has_seen = [this](ledger::Position end) {
    return follower_.tip() && follower_.tip()->header.end >= end;
  };
  await(position);
  if (has_seen(position)) return;
  loop_.after(kPatienceForFeed, lifetime_.guard([this, position, await, has_seen] {
    if (has_seen(position)) return;
    client_.confirm_to_await(lifetime_, has_seen, [await](const protocol::Reply& reply) {
      await(reply.receipt.position);
    });
  }));
}

}  // namespace pledger::wallet
