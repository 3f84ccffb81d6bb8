#include "validator/commit/sealing.h"

namespace pledger::validator {
namespace {

constexpr Duration kRetryDelay = 20ms;

}  // namespace

// The last seal may have closed just before this start.
Sealing::Sealing(Context& context, Ordering& ordering, const Replay& replay)
    : context_(context),
      ordering_(ordering),
      replay_(replay),
      next_(context.now() + kSealGap),
      alarm_(context.threads.loop, [this] { propose(); }) {}

void Sealing::progressed(const Progress& progress) {
  if (progress.closed_seal) next_ = context_.now() + kSealGap;
  if (has_work()) alarm_.ring_by(next_);
}

void Sealing::leader_changed() { last_seal_bound_ = ordering_.core().status(context_.now()).last; }

bool Sealing::has_work() const {
  const Head& head = replay_.head();
  return ordering_.leads() && head.applied >= last_seal_bound_ &&
         (head.end > head.seal.end || log_is_too_long());
}

// Only a seal lets the log go, so refusals and replayed calls alone would fill memory and disk.
bool Sealing::log_is_too_long() const {
  return replay_.head().unsealed_bytes > context_.setup.policy.max_unsealed_bytes;
}

void Sealing::propose() {
  if (!has_work()) return;
  if (context_.now() < next_) return alarm_.ring_by(next_);
  const CloseSeal command{context_.threads.loop.unix_time_ms(), log_is_too_long()};
  if (const auto point = ordering_.tell().propose(encode_command(command))) {
    last_seal_bound_ = point->index;
  } else {
    alarm_.ring_by(context_.now() + kRetryDelay);
  }
}

}  // namespace pledger::validator
