// One thread of a driver, with the wallets that live on it.
#pragma once

#include <atomic>
#include <map>
#include <set>

#include "bench/driver.h"
#include "bench/lag_meter.h"
#include "bench/metered_transport.h"
#include "bench/served_wallet.h"
#include "contracts/pool/wallet/payments.h"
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
  ledger::SealNumber last_quiet_seal;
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
  // Adds a step for each wallet that is not served.
  void catch_up();
  // Adds a step for each payment that a bank has seen and has not decided.
  void await_decisions();

  // How each wallet that has unanswered requests or a fault stands, in a line for the log.
  std::vector<std::string> describe_stuck() const;
  // For each wallet, the relay that last gave it a seal.
  std::vector<uint32_t> feed_sources() const;
  Measures measures() const;

 private:
  struct Party {
    std::unique_ptr<wallet::Proving> proving;
    std::unique_ptr<MeteredTransport> transport;
    std::unique_ptr<LagMeter> lag;           // Null once it has been restarted.
    std::unique_ptr<wallet::Wallet> wallet;  // Null while it restarts.
    std::weak_ptr<wallet::Storage> storage;
    std::set<size_t> unanswered;  // Its clerks enter these again after a restart.
    wallet::Counters counters_before_start;
    wallet::Client::Counts calls_before_start;
    MeteredTransport::Received feed_before_start;
    pool::Balances returned{};
  };

  std::unique_ptr<wallet::Proving> open_proving(MemberId party, bool cpu_prover);
  Result<> open_wallet(MemberId party);
  void schedule_restarts();
  void crash(MemberId party, bool loses_store);
  void reopen(MemberId party, bool loses_store);
  static Measures measures_of(const Party& party);
  void await_quiet_seals(wallet::Wallet& wallet);
  double elapsed_s() const;
  void enter_due();
  void enter(size_t index);
  void on_history(MemberId party, const wallet::HistoryEntry& entry);
  void on_payment(MemberId bank, const std::string& id);
  void accept(MemberId bank, const pool::Payment& payment);
  void on_decision(MemberId party, const wallet::Decision& decision);
  void on_answer(size_t index, double entered_s, const Result<Outcome>& outcome);

  Stage& stage_;
  net::EventLoop loop_{"lane"};
  std::map<MemberId, Party> parties_;
  std::map<MemberId, std::unique_ptr<ServedWallet>> served_;
  Instant start_;
  std::vector<size_t> requests_;
  size_t entered_ = 0;
  // By bank and the payment's id: when the bank saw it.
  std::map<std::pair<MemberId, std::string>, Instant> undecided_;
  bool awaits_decisions_ = false;
  Measures measures_;
};

}  // namespace pledger::bench
