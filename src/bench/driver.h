// Plays a workload through real wallets, each with its own store, keys, connections and feed.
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

  // At that second, so many of all the wallets crash and start again. The last has lost its store.
  uint32_t restarted_wallets = 0;
  double restart_at_s = 0;

  // This driver plays one of `drivers` shares of the parties, of about equal traffic.
  uint32_t driver = 0;
  uint32_t drivers = 1;
  uint32_t bank_drivers = 0;     // So many of them play the banks and nobody else.
  std::string meet_at;           // HOST:PORT of driver 0, for drivers that must start together.
  uint64_t start_at_unix_s = 0;  // The clock starts no sooner.

  uint32_t patience_s = 120;  // It gives up after this long with no answer at all.
};

struct Played {
  Results results;
  Measures measures;
};

// Each is optional. The first two must return at once.
struct PlayObservers {
  // For each of this driver's wallets, the relay that last gave it a seal. Any thread may call it,
  // until `on_finished` returns.
  using FeedSources = std::function<std::vector<uint32_t>()>;

  std::function<void(Instant start, const FeedSources&)> on_start;
  std::function<void()> on_answered;  // This driver's last request has its answer.
  std::function<void()> on_finished;  // The wallets are about to stop. It may block.
};

Result<Played> play(const cluster::Layout& layout, const Workload& workload,
                    const PlayOptions& options, const PlayObservers& observers = {});

// The results go to `file`, and the measures to another beside it.
Result<> write_played(const std::filesystem::path& file, const Workload& workload,
                      const Played& played);
// Joins what several drivers wrote.
Result<Played> read_played(std::span<const std::filesystem::path> files, const Workload& workload);

}  // namespace pledger::bench
