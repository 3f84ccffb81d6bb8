#include "validator/intake/confirmations.h"

namespace pledger::validator {
namespace {

using protocol::Answer;

constexpr Duration kPatienceForConfirmation = 1s;
constexpr size_t kMaxWaiting = 8192;

}  // namespace

void Confirmations::confirm(Respond respond) {
  if (waiting_.size() >= kMaxWaiting) return respond({Answer::busy});
  const Duration patience = kPatienceForConfirmation + 3 * context_.round_trip();
  waiting_.push_back({ordering_.tell().read(), std::move(respond), context_.now() + patience});
}

void Confirmations::read_confirmed(const order::ConfirmedRead& read) {
  for (Waiting& waiting : waiting_) {
    if (waiting.read <= read.through && !waiting.index) waiting.index = read.index;
  }
  answer_due();
}

void Confirmations::forget_ends() {
  for (Waiting& waiting : waiting_) waiting.end.reset();
}

void Confirmations::answer_due() {
  const Head& head = replay_.head();
  for (Waiting& waiting : waiting_) {
    if (waiting.end || !waiting.index || *waiting.index > head.applied) continue;
    waiting.index = head.applied;
    waiting.end = head.end;
    cross_check_.want(head.applied);
  }
  for (; !waiting_.empty(); waiting_.pop_front()) {
    Waiting& first = waiting_.front();
    if (first.end && *first.index <= cross_check_.through()) {
      first.respond({Answer::confirmed, {.position = *first.end}});
    } else if (first.give_up_at <= context_.now()) {
      first.respond({Answer::unavailable});
    } else {
      return;
    }
  }
}

}  // namespace pledger::validator
