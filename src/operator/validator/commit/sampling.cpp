#include "validator/commit/sampling.h"

#include <cmath>

#include "base/clocks.h"
#include "crypto/random.h"
#include "validator/batches/proof_checks.h"

namespace pledger::validator {
namespace {

using RealSeconds = std::chrono::duration<double>;

// It draws fewer than it could verify, so that a queue soon empties.
constexpr double kDrawnShare = 0.8;
constexpr size_t kMostWaitingSamples = 512;
// What it has left unused for this long may be made up for, since commits come in bursts.
constexpr Duration kSamplingCredit = 100ms;

}  // namespace

Sampling::Sampling(Context& context, Replay& replay, Callback<const BadProofFound&> on_bad_proof)
    : context_(context),
      replay_(replay),
      on_bad_proof_(std::move(on_bad_proof)),
      proofs_per_s_(context.setup.policy.cores_for_sampling / RealSeconds(kCostOfProof).count()),
      counted_at_(context.now()),
      alarm_(context.threads.loop, [this] { verify_next(); }) {
  tick();
}

// Only new commits count, or liars could thin the sample with records that are sent again.
void Sampling::progressed(Progress& progress) {
  commits_per_s_ += progress.new_proofs;
  std::ranges::move(std::exchange(progress.sampled, {}), std::back_inserter(waiting_));
  for (; waiting_.size() > kMostWaitingSamples; waiting_.pop_back()) {
    std::swap(waiting_[crypto::random_below(waiting_.size() - 1)], waiting_.back());
  }
  verify_next();
}

void Sampling::tick() {
  const Instant now = context_.now();
  commits_per_s_ *= std::exp(-RealSeconds(now - std::exchange(counted_at_, now)).count());
  if (context_.rules.everyone_verifies()) return;
  const double drawn_per_s = kDrawnShare * proofs_per_s_;
  const double chance = drawn_per_s / std::max(drawn_per_s, commits_per_s_);
  replay_.set_sample_chance(chance);
  context_.metrics.sample_chance.Set(chance);
}

// The newest goes first, since its seal may still be unsigned.
void Sampling::verify_next() {
  if (is_verifying_ || waiting_.empty()) return;
  const Instant now = context_.now();
  if (now < paced_until_) return alarm_.ring_by(paced_until_);
  paced_until_ = std::max(paced_until_, now - kSamplingCredit) +
                 std::chrono::ceil<Duration>(RealSeconds(1 / proofs_per_s_));
  is_verifying_ = true;
  offload(
      context_.threads.readers, context_.threads.loop,
      [&context = context_,
       sampled = std::move(waiting_.back())]() -> std::optional<BadProofFound> {
        const auto began = read_clock(CLOCK_THREAD_CPUTIME_ID);
        const bool holds = context.verifier.verify(context.rules.ledger(), sampled.transaction);
        context.metrics.proofs_sampled.Increment();
        context.metrics.sampling_cpu_seconds.Increment(
            RealSeconds(read_clock(CLOCK_THREAD_CPUTIME_ID) - began).count());
        if (holds) return std::nullopt;
        return BadProofFound{sampled.seal, ledger::id_of(sampled.transaction.statement)};
      },
      lifetime_.guard([this](const std::optional<BadProofFound>& bad) {
        is_verifying_ = false;
        if (bad) on_bad_proof_(*bad);
        verify_next();
      }));
  waiting_.pop_back();
}

}  // namespace pledger::validator
