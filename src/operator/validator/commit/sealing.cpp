#include "validator/commit/sealing.h"

namespace pledger::validator {
namespace {

constexpr Duration kSealRetryDelay = 20ms;

}  // namespace

// The last seal may have closed just before this start.
Sealing::Sealing(Context& context, Ordering& ordering, const Replay& replay, DueRecords due)
    : context_(context),
      ordering_(ordering),
      replay_(replay),
      due_(std::move(due)),
      next_(context.now() + kSealGap),
      alarm_(context.threads.loop, [this] { propose(); }) {}

void Sealing::progressed(const Progress& progress) {
  if (progress.closed_seal) {
    const Instant now = context_.now();
    const Duration took = now - std::exchange(proposed_at_, std::nullopt).value_or(now);
    next_ = now + kSealGap - std::min(took, context_.round_trip() + time_at_home_.get());
    time_at_home_.add(std::max(took - context_.round_trip(), Duration{}));
  }
  if (has_work()) alarm_.ring_by(next_);
}

void Sealing::leader_changed() {
  inherited_ = last_seal_bound_ = ordering_.core().status(context_.now()).last;
  closed_period_ms_.reset();
  proposed_at_.reset();
}

void Sealing::tick() {
  if (ordering_.leads() && is_period_over(next_time_ms())) alarm_.ring_by(next_);
}

// Entries of an earlier leader may name a period's end that has come.
bool Sealing::lets_order_at(uint64_t time_ms) const {
  return replay_.head().applied >= inherited_ && !is_period_over(time_ms);
}

uint64_t Sealing::next_time_ms() const {
  return std::max(ordering_.core().majority_time_ms(context_.now()),
                  replay_.head().seal.unix_time_ms + 1);
}

// The period's last millisecond is kept free, to date its last seal.
bool Sealing::is_period_over(uint64_t time_ms) const {
  const Head& head = replay_.head();
  return head.period_end_ms &&
         (closed_period_ms_ == head.period_end_ms ||
          std::max(time_ms, head.seal.unix_time_ms + 1) + 1 >= *head.period_end_ms);
}

void Sealing::want(ledger::SealNumber number) {
  const std::optional<ValidatorId> leader = ordering_.core().leader();
  if (!leader || number != replay_.head().seal.number + 1) return;
  const EmptySealWanted wanted{number};
  ordering_.leads() ? receive(wanted) : context_.send(*leader, wanted);
}

void Sealing::receive(const EmptySealWanted& wanted) {
  if (!ordering_.leads() || wanted.number != replay_.head().seal.number + 1) return;
  wanted_ = wanted.number;
  alarm_.ring_by(next_);
}

bool Sealing::has_replayed_all_seals() const {
  return ordering_.leads() && replay_.head().applied >= last_seal_bound_;
}

bool Sealing::has_work() const {
  const Head& head = replay_.head();
  return has_replayed_all_seals() &&
         (head.end > head.seal.end || seals_even_if_empty() || due_.format() || due_.call_off() ||
          due_.update() || due_.segment());
}

// Only a seal lets the log go, so aborted transactions and replayed calls alone would fill memory
// and disk.
bool Sealing::seals_even_if_empty() const {
  const Head& head = replay_.head();
  return wanted_ > head.seal.number || head.has_unsealed_voters || is_period_over(next_time_ms()) ||
         head.unsealed_bytes > context_.setup.policy.max_unsealed_bytes;
}

Command Sealing::command_at(uint64_t time_ms) const {
  if (const auto format = due_.format()) return SwitchFormat{time_ms, *format};
  if (due_.call_off()) return RecordCallOff{time_ms};
  if (auto update = due_.update()) return RecordUpdate{time_ms, std::move(*update)};
  if (auto due = due_.segment()) return RecordSegment{time_ms, due->coded, due->signatures};
  return CloseSeal{time_ms, seals_even_if_empty()};
}

void Sealing::propose() {
  if (!has_work()) return;
  if (context_.now() < next_) return alarm_.ring_by(next_);
  const Head& head = replay_.head();
  const uint64_t time_ms = next_time_ms();
  const uint64_t end_ms = is_period_over(time_ms) ? *head.period_end_ms : 0;
  const bool is_at_end = head.seal.unix_time_ms < end_ms;
  const bool closes_period = closed_period_ms_ != end_ms && head.seal.unix_time_ms + 1 < end_ms;
  // The empty seal has the end's very time, since wallets measure the opening interval from it.
  const Command command = !is_at_end      ? command_at(std::max(time_ms, end_ms))
                          : closes_period ? CloseSeal{end_ms - 1}
                                          : CloseSeal{end_ms, true};
  if (const auto point = ordering_.tell().propose(encode_command(command))) {
    last_seal_bound_ = point->index;
    proposed_at_ = context_.now();
    // Wallets wait for a majority's signatures, so this commit is not left for the next broadcast.
    for (const ValidatorId voter : context_.validators()->voters()) {
      ordering_.tell().hurry(voter, point->index);
    }
    if (end_ms != 0) closed_period_ms_ = end_ms;
  } else {
    alarm_.ring_by(context_.now() + kSealRetryDelay);
  }
}

}  // namespace pledger::validator
