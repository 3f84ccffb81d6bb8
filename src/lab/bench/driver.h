// Plays a workload through real wallets, each with its own store, keys, connections and feed.
#pragma once

#include "base/cores.h"
#include "base/loop.h"
#include "bench/results.h"
#include "bench/roster.h"
#include "cluster/layout.h"

namespace pledger::bench {

struct PlayOptions {
  bool delay_prover = false;
  // With the delay prover, this many wallets of up to a request a second still use the real one.
  uint32_t cpu_prover_wallets = 0;
  uint32_t prover_cores = 0;  // Of this machine, for all real proofs together. 0 means all.
  RosterOptions roster;
  double wallet_mbit = 0;  // What each exporter's own wallet may receive. 0 is no limit.
  bool share_transactions = true;
  bool direct_feed = false;  // The feed, which is public, does not pass the relays. Calls do.
  cluster::History history;  // As the ledger was aged.

  // At that second, so many of all the wallets crash and start again. The last has lost its store.
  uint32_t restarted_wallets = 0;
  double restart_at_s = 0;

  // This driver plays one of `drivers` shares of the parties, of about equal traffic.
  uint32_t driver = 0;
  uint32_t drivers = 1;
  uint32_t bank_drivers = 0;  // So many of them play the banks and nobody else.
  uint32_t host_drivers = 1;  // So many are hosts, if any party is hosted.
  // If these are given, by driver and by member id, each driver plays only its own region's
  // parties.
  std::vector<uint32_t> regions_of_drivers;
  std::vector<uint32_t> regions_of_members;
  uint32_t lanes = 0;  // This driver's threads for wallets. 0 is one for each core.
  // HOST:PORT of a relay on this driver's machine, from which all its wallets read the feed. The
  // machine's link then carries one copy. Use it only where that link is too slow for them all.
  std::string shared_feed;
  std::string meet_at;    // HOST:PORT of driver 0, for drivers that must start together.
  bool is_guest = false;  // That address is not driver 0's, but that of whoever started them all.
  uint64_t start_at_unix_s = 0;  // The clock starts no sooner.
  uint32_t notice_s = 0;         // Nor sooner than this after all are ready.

  uint32_t patience_s = 120;  // It gives up after this long with no answer at all.

  uint32_t cores_for_proofs() const { return prover_cores == 0 ? usable_cores() : prover_cores; }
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
  // Asked while this driver waits for the others. An error ends that wait.
  std::function<Result<>()> check_others;
};

Result<Played> play(const cluster::Layout& layout, const Workload& workload,
                    const PlayOptions& options, const PlayObservers& observers = {});

// The results go to `file`, and the measures to another beside it.
Result<> write_played(const std::filesystem::path& file, const Workload& workload,
                      const Played& played);
// Joins what several drivers wrote.
Result<Played> read_played(std::span<const std::filesystem::path> files, const Workload& workload);

}  // namespace pledger::bench
