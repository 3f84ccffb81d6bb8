// Plays a workload through real wallets, each with its own store, keys and connections.
#pragma once

#include "base/loop.h"
#include "bench/measures.h"
#include "bench/results.h"
#include "cluster/layout.h"

namespace pledger::bench {

struct PlayOptions {
  bool delay_prover = false;
  // With the delay prover, this many wallets of up to a request a second still use the real one.
  uint32_t cpu_prover_wallets = 0;
  uint32_t prover_cores = 0;  // Of this machine, for all real proofs together. 0 means all.
  // The most proofs that one exporter, or one bank, has under way at once, with either prover.
  uint32_t wallet_cores = 8;
  uint32_t bank_cores = 32;
  bool share_transactions = true;
  bool direct_feed = false;  // The feed, which is public, does not pass the relays. Calls do.
  cluster::History history;  // As the ledger was aged.

  // This driver plays one of `drivers` shares of the parties, of about equal traffic.
  uint32_t driver = 0;
  uint32_t drivers = 1;
  std::string meet_at;  // HOST:PORT of driver 0, for drivers that must start together.

  uint32_t patience_s = 120;  // It gives up after this long with no answer at all.
};

struct Played {
  Results results;
  Measures measures;
};

// `on_start` is told when the workload's clock starts, and must return at once.
Result<Played> play(const cluster::Layout& layout, const Workload& workload,
                    const PlayOptions& options, const std::function<void(Instant)>& on_start = {});

}  // namespace pledger::bench
