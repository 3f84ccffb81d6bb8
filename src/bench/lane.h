// One thread of a driver, with the wallets that live on it.
#pragma once

#include <atomic>
#include <map>

#include "bench/driver.h"
#include "bench/metered_transport.h"
#include "bench/served_wallet.h"
#include "net/event_loop.h"
#include "wallet/wallet.h"

namespace pledger::bench {

// What the lanes of one driver share. Each writes only its own parties' entries in `results`.
struct Stage {
  const cluster::Layout& layout;
  const Workload& workload;
  const PlayOptions& options;
  std::vector<notes::Seed> seeds;
  Workers& disk;
  Workers& scanning;
  Workers& cpu_provers;
  Workers& delay_provers;
  Results& results;
  std::atomic<size_t> steps_left = 0;  // Of the phase at hand: wallets or requests.
};

// Apart from `loop`, used only on that loop, or once it has stopped.
class Lane {
 public:
  explicit Lane(Stage& stage) : stage_(stage) {}
  net::EventLoop& loop() { return loop_; }

  // Each of these takes one step for each wallet or request.
  Result<> open(MemberId party, bool cpu_prover);
  Result<> open_served(MemberId party);
  void play(Instant start);
  void read_closings();

  Measures measures() const;

 private:
  struct Party {
    std::unique_ptr<MeteredTransport> transport;
    std::unique_ptr<wallet::Proving> proving;
    std::unique_ptr<wallet::Wallet> wallet;
    wallet::Counters counters_before_start;
    wallet::Client::Counts calls_before_start;
    pool::Balances returned{};
  };

  std::unique_ptr<wallet::Proving> open_proving(MemberId party, bool cpu_prover);
  double elapsed_s() const;
  void enter_due();
  void enter(size_t index);
  void on_history(MemberId party, const wallet::HistoryEntry& entry);
  void on_answer(size_t index, double entered_s, const Result<Outcome>& outcome);

  Stage& stage_;
  net::EventLoop loop_{"lane"};
  std::map<MemberId, Party> parties_;
  std::map<MemberId, std::unique_ptr<ServedWallet>> served_;
  Instant start_;
  std::vector<size_t> requests_;
  size_t entered_ = 0;
  Measures measures_;
};

}  // namespace pledger::bench
