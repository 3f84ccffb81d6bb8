#include "wallet/outbox/confirmer.h"

namespace pledger::wallet {

Confirmer::Confirmer(Loop& loop, Client& client, Follower& follower)
    : follower_(follower),
      calls_(loop, client, std::bind_front(&Confirmer::next, this),
             std::bind_front(&Confirmer::on_answer, this)) {}

void Confirmer::ask_for(Call wanted) {
  if (wanted <= made_) return;
  is_wanted_ = true;
  calls_.wake();
}

std::optional<protocol::Confirm> Confirmer::next() {
  if (!std::exchange(is_wanted_, false)) return std::nullopt;
  ++made_;
  asked_for_ = std::exchange(waiting_, {});
  return protocol::Confirm{};
}

Duration Confirmer::on_answer(const protocol::Reply& reply) {
  for (Task& task : std::exchange(asked_for_, {}))
    follower_.when_reached(reply.receipt.position, std::move(task));
  return kPauseBetweenCalls;
}

}  // namespace pledger::wallet
