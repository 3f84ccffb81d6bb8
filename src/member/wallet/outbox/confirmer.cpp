#include "wallet/outbox/confirmer.h"

namespace pledger::wallet {

Confirmer::Confirmer(Loop& loop, Client& client, Follower& follower)
    : loop_(loop),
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
  follower_.need_mail_before(reply.receipt.position);
  for (Task& task : std::exchange(asked_for_, {}))
    follower_.when_reached(reply.receipt.position, std::move(task));
  // Most pauses end with no call wanted, so only a wanted one sets a timer.
  resumes_at_ = loop_.now() + kPauseBetweenCalls;
  wake();
  return {};
}

}  // namespace pledger::wallet
