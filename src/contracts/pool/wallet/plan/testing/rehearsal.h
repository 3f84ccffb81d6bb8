// For tests and benchmarks: one member's planner, with a model of the wallet around it, its
// provers and the ledger.
#pragma once

#include <absl/container/btree_map.h>

#include <random>
#include <set>

#include "base/check.h"
#include "contracts/pool/wallet/plan/planner.h"
#include "testing/virtual_loop.h"
#include "wallet/outbox/confirmer.h"
#include "wallet/outbox/pacer.h"

namespace pledger::pool::plan {

// Members with these roles, and keys that nobody holds.
notes::Registry::Ptr registry_of(const std::vector<notes::Role>& roles);

// It stops the process on a job that the pool's relation would not accept, on one that takes from
// the reserve, and on a refusal that was true at no place in the ledger's order, even with what its
// own transaction takes.
class Rehearsal {
 public:
  struct Settings {
    notes::Registry::Ptr registry = registry_of({notes::Role::bank, notes::Role::exporter});
    size_t cores = 8;
    size_t most_requests = kMaxRequestsPerTx;
    Duration proof = std::chrono::seconds(1);
    Duration seal_interval = std::chrono::milliseconds(255);
    Duration commit = std::chrono::milliseconds(20);
    Duration feed = std::chrono::milliseconds(20);
    // Each of those two is the median of a log-normal time with this sigma.
    double commit_spread = 0;
    double feed_spread = 0;
    Duration pace{};   // That the validators publish.
    Balances reserve;  // No request may take it. The member must be opened with at least this.
    uint32_t seed = 1;
    ledger::Format format = ledger::kCurrentFormat;
  };
  struct Counts {
    size_t proofs = 0;
    size_t transactions = 0;
    size_t merges = 0;  // Transactions that carried no request.
  };
  using Done = Callback<Outcome>;

  Rehearsal(testing::VirtualLoop& loop, const Settings& settings);

  // A note that is already sealed, and one that has just committed.
  void open(const Balances& note);
  void receive(const Balances& note);
  // The rank is chosen here.
  Rank enter(Want want, Done done);
  // Lets a held request go ahead, or gives it a ruling.
  void decide(Rank rank, std::optional<Outcome> ruling);
  // A frozen pool takes no draw. The wallet learns of that with the next seal.
  void set_frozen(bool is_frozen);
  // The wallet forgets its jobs. Those that it has sent still commit.
  void restart();

  // Of sealed notes.
  const Balances& balances() const { return balances_; }
  size_t notes() const { return sealed_.size(); }
  bool has_sealed_all() const { return balances_ == history_.back(); }
  const Counts& counts() const { return counts_; }

  // Asked once for each job that is sent: whether the ledger turns it down.
  std::function<bool()> fails = [] { return false; };
  std::function<void(const Job&)> on_start = [](const Job&) {};

 private:
  struct Pending {
    Want want;
    Done done;              // Empty once the ledger has decided.
    size_t entered_at = 0;  // In `history_`.
    Instant since;
  };

  struct Proof {
    Instant start;
    Instant oldest;  // The entry of its oldest request.
  };
  // What the pacer asks of the provers.
  struct Machine final : wallet::Proving {
    explicit Machine(const Settings& settings) : settings(settings) {}

    size_t slots() const override { return settings.cores; }
    Duration proof_time() const override { return settings.proof; }
    void prove(const ledger::LedgerId&, wallet::Built,
               Callback<Result<ledger::Transaction>>) override {
      halt("a rehearsal builds no statement", __FILE__, __LINE__);
    }

    const Settings& settings;
  };

  void wake();
  void dispatch();
  bool start_next();
  void save();
  void start(Job job);
  void begin_life();
  judging::Cents sealed(judging::Counter counter) const;
  void tell_judge(const Want& want);
  bool fits_the_terms(const Job& job) const;
  void confirm(JobId id);
  void review(const Job& job);
  void judge(const Job& job, uint32_t life);
  Balances check(const Job& job) const;
  void seal(const Job& job, uint32_t life);
  void add_note(const Balances& note);
  void tidy_later();
  Duration about(Duration median, double spread);
  Instant arrival_of(int64_t seal);
  void at_next_seal(Task task);
  Task in_this_life(Task task);

  testing::VirtualLoop& loop_;
  Settings settings_;
  std::mt19937 random_;
  Counts counts_;

  // The ledger, as of its newest commit.
  std::vector<Balances> history_{{}};
  std::set<notes::PieceId> spent_;                      // And not sealed yet.
  std::set<std::pair<MemberId, uint64_t>> taken_keys_;  // Of Series::refusal.
  bool is_frozen_ = false;
  std::vector<Instant> arrivals_{Instant{}};  // When the wallet gets each seal, if that varies.

  // What the wallet has on disk.
  std::map<Rank, Pending> pending_;
  absl::btree_map<notes::PieceId, Balances> sealed_;
  Balances balances_;
  bool seems_frozen_ = false;
  std::array<uint64_t, judging::kRefusalChains> next_refusal_keys_{};
  Rank next_rank_{1};
  ledger::Position next_position_ = 0;

  // What it has in memory.
  uint32_t life_ = 0;
  std::optional<judging::Judge> judge_;
  std::optional<Planner> planner_;
  std::vector<Job> in_review_;
  std::map<JobId, Proof> proofs_;  // Under way, and not abandoned.
  Machine machine_{settings_};
  std::optional<wallet::Pacer> pacer_{std::in_place, machine_};
  size_t records_out_ = 0;
  std::vector<JobId> unconfirmed_;
  Instant last_call_;  // To confirm a position.
  bool will_dispatch_ = false;
  Alarm alarm_{loop_, [this] { dispatch(); }};
  bool may_tidy_ = false;
};

}  // namespace pledger::pool::plan
