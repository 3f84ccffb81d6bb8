#include "wallet/outbox/proving.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace pledger::wallet {
namespace {

// In usual proof times. Both leave a proof well inside the window of roots.
constexpr double kQuick = 2;
constexpr double kLong = 3;
// A test's cheaper prover is not called slow for the noise of a busy machine.
constexpr Duration kLeastUsualTime = std::chrono::seconds(1);

double seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

}  // namespace

void PooledProving::prove(const ledger::LedgerId& ledger, Built built,
                          Callback<Result<ledger::Transaction>> done) {
  count_running(+1);
  const Instant began = loop_.now();
  auto finish = [this, began, before = time_of_all_proofs_,
                 done = std::move(done)](Proved proved) mutable {
    count_running(-1);
    last_proof_time_ = std::max(proved.ended_at - proved.got_thread_at, proof_time_);
    const Duration span = std::max(loop_.now() - began, Duration(1));
    // The wait for this loop is left out, since fewer proofs at once would not shorten it.
    adapt(std::max({proved.ended_at - began, proof_time_, Duration(1)}),
          seconds(time_of_all_proofs_ - before) / seconds(span));
    done(std::move(proved.transaction));
  };
  offload(
      workers_, loop_,
      [&loop = loop_, &prover = prover_, ledger, built = std::move(built)]() mutable {
        const Instant got_thread_at = loop.now();
        auto made =
            prover.prove(ledger, built.statement, *built.witness).map([&](const auto& proof) {
              return ledger::Transaction{std::move(built.statement), proof};
            });
        return Proved{std::move(made), got_thread_at, loop.now()};
      },
      [&loop = loop_, due = began + proof_time_,
       finish = std::move(finish)](Proved proved) mutable {
        if (due <= loop.now()) return finish(std::move(proved));
        loop.after(due - loop.now(),
                   [finish = std::move(finish), proved = std::move(proved)]() mutable {
                     finish(std::move(proved));
                   });
      });
}

void PooledProving::adapt(Duration took, double ran_at_once) {
  const double slowdown = seconds(took) / seconds(std::max(proof_time_, kLeastUsualTime));
  if (slowdown < kQuick && slots_ < cores_) {
    ++slots_;
    if (slots_ == cores_) spdlog::info("proofs are quick again: making up to {} at once", slots_);
  }
  const auto affordable = static_cast<size_t>(std::max(1.0, ran_at_once / slowdown));
  if (slowdown <= kLong || affordable >= slots_) return;
  slots_ = affordable;
  spdlog::warn(
      "a proof took {:.1f} s, so this machine is not giving the wallet its {} cores: making at "
      "most {} at once",
      seconds(took), cores_, slots_);
}

void PooledProving::count_running(int change) {
  const Instant now = loop_.now();
  time_of_all_proofs_ += running_ * (now - std::exchange(counted_until_, now));
  running_ += change;
}

}  // namespace pledger::wallet
