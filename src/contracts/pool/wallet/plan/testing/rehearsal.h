// For tests and benchmarks: one member's planner, with a model of the prover and the ledger.
#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <map>
#include <random>
#include <set>

#include "contracts/pool/wallet/plan/planner.h"
#include "testing/virtual_loop.h"

namespace pledger::wallet::plan {

// It stops the process on a job that the pool's relation, or the ledger, would not accept.
class Rehearsal {
 public:
  struct Timing {
    Duration proof = std::chrono::seconds(1);
    Duration commit = std::chrono::milliseconds(20);
    Duration seal_interval = std::chrono::milliseconds(255);
    Duration feed = std::chrono::milliseconds(20);
    size_t members = 1;  // Of the consortium, who share the ledger for their merges.
    uint32_t seed = 1;
  };
  struct Counts {
    size_t proofs = 0;
    size_t housekeeping_proofs = 0;
    size_t most_proofs_at_once = 0;
  };
  using Done = Callback<bool>;  // Whether the request committed.

  Rehearsal(testing::VirtualLoop& loop, const Policy& policy, const Timing& timing)
      : loop_(loop), timing_(timing), policy_(policy), planner_(policy), random_(timing.seed) {}

  // A note that is already sealed, and one that has just committed.
  void open(const pool::Output& note);
  void receive(const pool::Output& note);
  // As a wallet does once it is open, so that it tidies before any request comes.
  void start() { plan_soon(); }
  // The ticket is chosen here.
  void enter(Want want, Done done);

  // Of sealed pieces.
  const Balances& balances() const { return balances_; }
  size_t pieces() const { return unspent_.size(); }
  const Counts& counts() const { return counts_; }

  // Asked once for each job: whether the ledger turns it down.
  std::function<bool()> fails = [] { return false; };
  std::function<void(const Job&)> on_start = [](const Job&) {};

 private:
  struct Pending {
    Want want;
    Done done;
    bool has_job = false;
    size_t received = 0;  // Notes from others, when it was last judged.
  };

  void admit(const Want& want);
  void plan_soon(Duration delay = {});
  void tidy_later();
  void run(std::vector<Job> jobs);
  void check(const Job& job);
  void send(const Job& job);
  void give_up(const Job& job);
  void judge(const Job& job);
  void at_next_seal(Task task);

  testing::VirtualLoop& loop_;
  Timing timing_;
  Policy policy_;
  Planner planner_;
  std::mt19937 random_;
  std::map<Ticket, Pending> pending_;
  std::set<Ticket> covered_;  // Until their seal.
  std::vector<Job> waiting_refusals_;
  absl::btree_map<notes::PieceId, Balances> unspent_;
  Balances balances_;
  std::set<notes::PieceId> busy_;
  Counts counts_;
  size_t received_ = 0;
  size_t proving_ = 0;
  Ticket next_ticket_ = 1;
  ledger::Position next_position_ = 0;
  bool will_plan_ = false;
  bool will_tidy_ = false;
};

}  // namespace pledger::wallet::plan
