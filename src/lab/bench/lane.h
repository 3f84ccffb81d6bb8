// One thread of a driver, with the wallets that live on it.
#pragma once

#include <atomic>
#include <map>
#include <set>

#include "bench/commit_tracer.h"
#include "bench/driver.h"
#include "bench/lag_meter.h"
#include "bench/metered_transport.h"
#include "bench/served_wallet.h"
#include "bench/workers.h"
#include "contracts/pool/wallet/payments.h"
#include "host/core/host.h"
#include "net/event_loop.h"
#include "proof/mock.h"

namespace pledger::bench {

struct Provers {
  Workers& workers;
  proof::MockProver prover;
};

// What the lanes of one driver share. Each writes only its own parties' entries in `results`.
struct Stage {
  const cluster::Layout& layout;
  const Workload& workload;
  const PlayOptions& options;
  const Roster& roster;
  std::vector<notes::Seed> seeds;
  std::shared_ptr<wallet::Commons> commons;
  Workers& disk;
  Workers& scanning;
  Provers cpu_provers;
  Provers delay_provers;
  Results& results;
  ledger::SealNumber last_quiet_seal;
  host::Host* host = nullptr;
  std::shared_ptr<const wallet::KnownValidators> hosts_validators =
      wallet::KnownValidators::of(layout.charter());
  std::atomic<size_t> steps_left = 0;  // Of the phase at hand: wallets or requests.

  // With a fresh certificate in this name.
  Result<MeteredTransport::Ways> endpoints_of(const std::string& name) const;
};

// Apart from `loop`, used only on that loop, or once it has stopped.
class Lane {
 public:
  explicit Lane(Stage& stage) : stage_(stage) {}
  net::EventLoop& loop() { return loop_; }

  // These two add a step for each wallet that has to catch up.
  Result<> open(MemberId party, bool cpu_prover);
  Result<> open_served(MemberId party);
  // These two take one step for each request or wallet.
  void play(Instant start);
  void read_closings();
  // Adds a step for each bank that is not served.
  void catch_up();
  // Adds a step for each payment that a bank has seen and has not decided.
  void await_decisions();

  // How each wallet that has unanswered requests or a fault stands, in a line for the log.
  std::vector<std::string> describe_stuck() const;
  // For each wallet, the relay that last gave it a seal.
  std::vector<uint32_t> feed_sources() const;
  Measures measures() const;

 private:
  class Guest;
  using Use = std::function<void(wallet::Wallet&)>;

  struct Party {
    std::optional<host::Seat> seat;  // If it is hosted. It then has none of the next four.
    std::unique_ptr<wallet::Proving> proving;
    std::unique_ptr<OneWorker> scanning;  // Only if it was asleep.
    std::unique_ptr<MeteredTransport> transport;
    std::unique_ptr<LagMeter> lag;           // Null unless it has run since the start.
    std::unique_ptr<wallet::Wallet> wallet;  // Null while it is closed.
    std::weak_ptr<wallet::Storage> storage;
    std::vector<Use> waiting;     // Until the wallet is ready.
    std::set<size_t> unanswered;  // Its clerks enter these again after a restart.
    bool is_being_read = false;
    wallet::Counters counters_before_start;
    wallet::Client::Counts calls_before_start;
    MeteredTransport::Received feed_before_start;
    net::Line::Carried carried_before_requests;
    pool::Balances returned{};
  };

  bool is_light(MemberId party) const;
  host::Member hosted(MemberId party);
  Result<> open_wallet(MemberId party, std::shared_ptr<const wallet::KnownValidators> validators,
                       wallet::Ports ports);
  Result<> open_alone(MemberId party);
  // Runs `use` once the wallet is open and ready, and after those that were given before it.
  void with_wallet(MemberId party, Use use);
  void summon(MemberId party);
  void serve_waiting(MemberId party);
  void at_second(double at_s, Task task);
  void note_parties();
  void read_next_closing();
  void schedule_restarts();
  void crash(MemberId party, bool loses_store);
  void reopen(MemberId party, bool loses_store);
  static Measures measures_of(const Party& party);
  void await_quiet_seals(MemberId party);
  double elapsed_s() const;
  int64_t elapsed_us() const { return (loop_.now() - start_).count(); }
  void enter_due();
  void enter(size_t index);
  void submit(size_t index, wallet::Wallet& wallet);
  void on_history(MemberId party, const wallet::HistoryEntry& entry);
  void on_payment(MemberId bank, const std::string& id);
  void accept(MemberId bank, const pool::Payment& payment);
  void on_decision(MemberId party, const wallet::Decision& decision, ledger::Position position);
  void on_answer(size_t index, double entered_s, const Result<Outcome>& outcome);

  Stage& stage_;
  net::EventLoop loop_{"lane"};
  std::map<MemberId, Party> parties_;
  std::map<MemberId, std::unique_ptr<ServedWallet>> served_;
  // One connection carries 4,096 calls, and more than that are open after a large host's takeover.
  std::array<ServedWallet::SharedClient, 8> to_host_;
  Instant start_;
  std::vector<size_t> requests_;
  size_t entered_ = 0;
  std::vector<MemberId> unread_;  // Those whose closing balances are still to be asked for.
  // By bank and the payment's id: when the bank saw it.
  std::map<std::pair<MemberId, std::string>, Instant> undecided_;
  bool awaits_decisions_ = false;
  CommitTracer tracer_;
  Measures measures_;
};

}  // namespace pledger::bench
