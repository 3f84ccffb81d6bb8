#include "wallet/outbox/confirmer.h"

namespace pledger::wallet {

Confirmer::Confirmer(Loop& loop, Client& client, Follower& follower)
    : loop_(loop),
      client_(client),
      follower_(follower),
      calls_(loop, client, std::bind_front(&Confirmer::next, this),
             std::bind_front(&Confirmer::on_answer, this)) {}

void Confirmer::ask_for(Call wanted) {
  if (wanted <= made_) return;
  is_wanted_ = true;
  wake();
}

void Confirmer::wake() {
  if (!is_wanted_) return;
  loop_.now() < resumes_at_ ? pause_.ring_by(resumes_at_) : calls_.wake();
}

std::optional<protocol::Confirm> Confirmer::next() {
  if (loop_.now() < resumes_at_ || !std::exchange(is_wanted_, false)) return std::nullopt;
  ++made_;
  asked_for_ = std::exchange(waiting_, {});
  return protocol::Confirm{};
}

Duration Confirmer::on_answer(const protocol::Reply& reply) {
  run_at(reply.receipt.position, std::exchange(asked_for_, {}));
  // Most pauses end with no call wanted, so only a wanted one sets a timer.
  resumes_at_ = loop_.now() + kPauseBetweenCalls;
  wake();
  return {};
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
