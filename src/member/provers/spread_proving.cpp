#include "provers/spread_proving.h"

#include <spdlog/spdlog.h>

#include "proof/mock.h"

namespace pledger::provers {
namespace {

constexpr Duration kPollGap = std::chrono::seconds(1);
constexpr Duration kPatienceForCores = std::chrono::seconds(2);
constexpr Duration kLongestRest = std::chrono::minutes(1);
// It allows for one job ahead of it.
constexpr Duration kPatienceForProof = proof::kProvingCost * 5 / 2;
// After that the wallet's own cores decide, since the witness itself may be at fault.
constexpr size_t kMostFailures = 2;

}  // namespace

void SpreadProving::add(std::unique_ptr<Link> link) {
  poll(remotes_.emplace_back(Remote{std::move(link)}));
}

size_t SpreadProving::remote_cores() const {
  size_t cores = 0;
  for (const Remote& remote : remotes_) cores += remote.cores;
  return cores;
}

void SpreadProving::prove(const ledger::LedgerId& ledger, wallet::Built built,
                          Callback<Result<ledger::Transaction>> done) {
  if (remotes_.empty()) return local_.prove(ledger, std::move(built), std::move(done));
  waiting_.push_back(std::make_shared<Order>(Order{ledger, std::move(built), std::move(done)}));
  hand_out();
}

void SpreadProving::poll(Remote& remote) {
  remote.link->ask_cores(kPatienceForCores, [this, &remote](const Result<uint16_t>& cores) {
    loop_.after(kPollGap, lifetime_.guard([this, &remote] { poll(remote); }));
    if (!cores) return set_aside(remote, cores.error());
    if (loop_.now() < remote.rests_until || std::exchange(remote.cores, *cores) == *cores) return;
    spdlog::info("the prover at {} gives {} cores", remote.link->name(), *cores);
    remote.is_reported = false;
    hand_out();
  });
}

void SpreadProving::set_aside(Remote& remote, const Error& error) {
  remote.cores = 0;
  if (std::exchange(remote.is_reported, true)) return;
  spdlog::warn("going on with {} remote cores, and without the prover at {}: {}", remote_cores(),
               remote.link->name(), error.message);
}

SpreadProving::Remote* SpreadProving::least_busy() {
  Remote* best = nullptr;
  for (Remote& remote : remotes_) {
    if (remote.running >= remote.cores) continue;
    if (best == nullptr || remote.running * best->cores < best->running * remote.cores)
      best = &remote;
  }
  return best;
}

// Workers come first, since the wallet's own cores also serve its clerks.
void SpreadProving::hand_out() {
  while (!waiting_.empty()) {
    Remote* remote = least_busy();
    if (remote == nullptr && running_here_ >= local_.slots()) return;
    const SharedOrder order = std::move(waiting_.front());
    waiting_.pop_front();
    remote != nullptr ? prove_at(*remote, order) : prove_here(order);
  }
}

void SpreadProving::prove_here(const SharedOrder& order) {
  ++running_here_;
  local_.prove(order->ledger, std::move(order->built),
               lifetime_.guard([this, order](Result<ledger::Transaction> proved) {
                 --running_here_;
                 hand_out();
                 order->done(std::move(proved));
               }));
}

void SpreadProving::prove_at(Remote& remote, const SharedOrder& order) {
  std::optional<Bytes> witness = order->built.witness->encoded();
  if (!witness) return prove_here(order);
  ++remote.running;
  remote.link->ask_proof(
      encode_versioned(kJobVersion,
                       Job{order->ledger, order->built.statement, std::move(*witness)}),
      kPatienceForProof, [this, &remote, order](const Result<ledger::Proof>& proof) {
        --remote.running;
        proof ? check(remote, order, *proof) : on_failed(remote, order, proof.error());
      });
}

void SpreadProving::check(Remote& remote, const SharedOrder& order, const ledger::Proof& proof) {
  offload(
      checking_, loop_,
      [&verifier = verifier_, ledger = order->ledger,
       proved = ledger::Transaction{order->built.statement, proof}] {
        return verifier.verify(ledger, proved);
      },
      lifetime_.guard([this, &remote, order, proof](bool holds) {
        if (!holds) return on_failed(remote, order, {"bad_proof", "its proof does not hold"});
        remote.rest = {};
        hand_out();
        order->done(ledger::Transaction{std::move(order->built.statement), proof});
      }));
}

void SpreadProving::on_failed(Remote& remote, const SharedOrder& order, const Error& error) {
  if (remote.cores > 0) {
    remote.rest = std::clamp(2 * remote.rest, kPollGap, kLongestRest);
    remote.rests_until = loop_.now() + remote.rest;
  }
  set_aside(remote, error);
  if (++order->failures == kMostFailures) return prove_here(order);
  waiting_.push_front(order);
  hand_out();
}

}  // namespace pledger::provers
