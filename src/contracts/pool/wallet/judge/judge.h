// The one place that gives the pool's requests their outcomes. It has no clock and no I/O.
//
// Requests are admitted one at a time, each judged against what those before it will leave. The
// ledger takes transactions in any order, so one goes ahead of another only if that changes no
// outcome, whichever of the two fails. The same test, Stake::ahead_of, serves for a request that
// passes another on the docket, and for a transaction that is sent before an earlier one commits.
// Within a lane, the request that was passed is then bound to its outcome: see judge_binding.cpp.
//
// So what is admitted waits only for what was admitted before it, and in the end for the ledger.
#pragma once

#include <deque>
#include <span>

#include "contracts/pool/wallet/judge/run.h"
#include "wallet/review.h"
#include "wallet/stage.h"

namespace pledger::pool::judging {

using wallet::Review;
using wallet::Stage;

// What a request that has been sent does to a counter. See Judge::overtake_those_fed_by.
struct Move {
  Rank rank;
  Cents change = 0;
  Cents gift = 0;  // Only if it is in the transaction at hand.
};

class Judge {
 public:
  // `sealed` gives the counters as of the newest seal. Call `on_books_changed` when they change.
  explicit Judge(std::function<Cents(Counter)> sealed) : sealed_(std::move(sealed)) {}
  Judge(const Judge&) = delete;
  Judge& operator=(const Judge&) = delete;

  void on_books_changed();
  void set_has_other_copies(bool has);  // As far as the wallet knows.
  void set_has_refusal_keys(bool has) { docket_.set_has_refusal_keys(has); }
  // Both need a request that is in no job, or unknown.
  void enter(Want want);
  void erase(Rank rank);
  std::optional<JobId> job_of(Rank rank);
  const Entry& entry_of(Rank rank) { return *docket_.find(rank); }
  // The draw that a payment waited for is in a seal. Returns false if the payment is blocked or
  // was not tied, so that it must be entered again.
  bool untie(Rank payment, bool has_draw_failed);
  // Gives a request that is in no job the form in which it is judged from now on.
  void amend(Rank rank, LedgerRequest request, PayKind kind);

  // Whether these unsent jobs could be forgotten without a change to any other.
  bool may_replace(std::span<const JobId> jobs) const;
  // The jobs that will be dropped, though they are still being proved.
  std::vector<JobId> lost_proofs();
  // Call it before the runs of one start are begun.
  void prepare();
  // An empty run, as if those jobs had never started.
  Run begin(std::span<const JobId> without = {});
  // Whether it could not be sent before some job in flight has committed.
  bool must_wait(const Run& run) const;
  // Whether gains could drop it once more, unless it waits for the seals of the jobs in flight.
  bool is_too_soon(const Run& run) const;
  // Admits the run. The jobs that it began without must have been forgotten. Ids must rise.
  // `inputs` is the sum of the notes that it spends.
  void start(JobId id, Run run, const Sums& inputs);
  // Save these before the job is sent, and after a restart give each as its Want::admission.
  auto take_admissions() { return docket_.take_admissions(); }
  auto take_bindings() { return docket_.take_bindings(); }  // Likewise, for Want::is_bound.
  auto take_kept_refusals() { return docket_.take_kept_refusals(); }
  // Another copy's switch has the last word over it. If it has been sent, it may yet commit.
  void withdraw(Rank rank);
  struct Withdrawal {
    Rank rank;
    bool is_overtaken = false;  // Or else a later stop or terms has the last word over it.
  };
  // Save each as withdrawn, and enter it again if it was blocked.
  std::vector<Withdrawal> take_withdrawn() { return std::exchange(withdrawn_, {}); }

  // It may not be sent before `on_confirmed` or `confirm_if_known`, whatever its requests are.
  void demand_confirming(JobId id) { jobs_.at(id).needs_confirming = true; }
  // The wallet has read all that a quorum had committed when the job started.
  void on_confirmed(JobId id);
  // Lets an earlier confirmation do for the job, if all its requests had come by then. A light
  // wallet would need later mail for the job's own.
  void confirm_if_known(JobId id);
  // Whether a job that has been proved may be sent.
  Review review(JobId id) const;
  // A job that has failed keeps its place. One that is claimed has a receipt that only a seal can
  // confirm, and the next numbered key need not wait for that.
  void set_stage(JobId id, Stage stage);
  std::vector<JobId> jobs_at(Stage stage) const;
  // Whether the sending has kept refusals that later jobs wait for. If so, save those, and
  // say when they are on disk.
  bool has_kept_refusals(JobId id) const;
  void on_refusals_saved(JobId id);
  void on_claimed(JobId id) { set_stage(id, Stage::claimed); }
  void on_committed(JobId id) { set_stage(id, Stage::committed); }
  // The wallet has read a transaction of its member's that is no job's.
  void on_surprise() { unfix_lacks({}); }
  void on_other_copys_requests();  // That transaction has some, and another store made it.
  // This store made it before a restart, and it commits these requests. Call it, as `on_sealed`,
  // just before the transaction is applied to the books.
  void on_earlier_commits(std::span<const Rank> ranks, std::span<const Rank> refusals);
  bool has_been_passed(Rank rank);  // By a later request of its lane that has committed.
  // A later request may have passed this one unseen, as when the store is an image.
  void suspect_passing(Rank rank);
  // The cash of its reference has come back, which it was judged without.
  void on_cash_returned(Rank repayment);
  void on_sealed(JobId id);  // That ends its requests too.
  // It can never commit. Its requests are judged again, as are those of the jobs that waited for
  // it.
  void forget(JobId id, bool is_replaced = false);

  // Of the requests that are to commit and are in no seal. The far rows of a long file count as far
  // as the balance covers them on average.
  Totals totals();
  Outlook outlook(Counter counter) const;
  const Docket& docket() const { return docket_; }

 private:
  // Of a counter that some of a job's requests are refused for lacking. See judge_gains.cpp.
  struct Lack {
    Counter counter;
    Cents judged_on = 0;  // Its value ahead of the job, before the gains that came later.
    Cents lowest = 0;     // In the seals since.
  };

  struct Job {
    std::vector<Entry*> entries;
    Stakes stakes;
    Cents amounts = 0;
    bool needs_confirming = false;
    bool is_confirmed = false;
    Stage stage = Stage::proving;
    bool is_doomed = false;     // It will be dropped, and its requests are on the docket again.
    uint64_t last_arrival = 0;  // Among its requests.
    bool is_second_try = false;
    bool is_apart = false;
    std::optional<std::vector<Lack>> lacks{};
    std::vector<Entry*> firm_refusals{};  // These three are as in Run.
    Escrows escrows_once_kept{};
    Stakes needs_of_firm_refusals{};
    bool are_refusals_saved = false;

    const Escrow& escrow_once_kept(const Stake& stake) const;
    bool is_unsent() const { return !is_doomed && !has_left(stage); }
    bool is_open() const { return !is_doomed && stage != Stage::committed; }
  };

  // Of one stake of the job that has or will get this id.
  Review review(JobId id, Stake stake) const;
  // What a counter will be once the jobs ahead of this one have committed.
  Cents expected_before(JobId id, Counter counter) const;
  void note_start(const Job& job);
  std::optional<uint64_t> waited_through() const;
  static void set_apart(Job& job);
  void fix_lacks();
  void unfix_lacks(JobId after);
  void unfix_lacks_if_changed(const Job& sealed);
  // The gains that count as coming after the job.
  Cents gains_after(JobId id, const Stake& stake) const;
  // The unsent jobs that wait for one of these, directly or not.
  std::vector<JobId> followers_of(std::span<const JobId> jobs) const;
  // Whether an earlier request of one of its lanes has no outcome yet, and is not in it.
  static bool passes_in_a_lane(const Job& job);
  // For such a job: whether no news in the feed could make the passing wrong.
  bool passes_safely(const Job& job) const;
  // Whether one of its requests may be covered by a later one of its lane, and not by notes.
  static bool nets_in_a_lane(const Job& job, Sums inputs);
  // Whether it has a request of a lane in which an open job has a barred draw.
  bool follows_a_barred_one(const Run& run) const;
  bool must_follow(const Job& job, const Entry* first, bool is_in_the_window = false) const;
  Review review_in_lanes(JobId id) const;
  // Those on the docket, in turn, and then those of the jobs that may commit.
  std::vector<Entry*> all_admitted() const;
  void rule(Entry& entry, Outcome outcome);
  void tie(const Entry& payment);
  static bool falls_with_its_draw(const Job& job, const Entry& entry);
  void bind(const Run& run, JobId id);
  static Review review_bindings(const Job& job);
  void keep_bars(std::span<Entry* const> answered);
  void keep_refusals(JobId id);
  using Moves = absl::flat_hash_map<Counter, std::vector<Move>>;  // Each in the lane's order.
  Moves moves_in(const Lane& lane, std::span<Entry* const> commits,
                 const absl::btree_map<Rank, Entry*>& passed) const;
  void overtake_those_fed_by(std::span<Entry* const> commits,
                             const absl::btree_map<Rank, Entry*>& passed);
  void overtake(Entry& entry);
  void doom(JobId id);
  void doom_unsent_from(const Lane& lane, Rank first);
  void send_back(const Entry& first);
  void count(const Job& job, int sign);

  std::function<Cents(Counter)> sealed_;
  Docket docket_;
  std::map<JobId, Job> jobs_;
  std::vector<Withdrawal> withdrawn_;
  bool may_have_gained_ = false;  // Since the last call of `lost_proofs`.
  struct Start {
    uint64_t arrivals = 0;
    size_t refusals = 0;  // For lack of room.
  };
  std::deque<Start> starts_;               // The last few.
  std::map<JobId, uint64_t> unconfirmed_;  // With the last arrival before each job's start.
  absl::flat_hash_map<Counter, Outlook> in_flight_;  // What the jobs add to each counter.
};

}  // namespace pledger::pool::judging
