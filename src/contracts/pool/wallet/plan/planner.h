// Chooses the transactions for one member's requests. It has no clock and no I/O.
//
// The caller asks for a job whenever a proof can start. A job spends only sealed notes, so none
// needs another's change. Each rule of docs/note-choice.md is in one function:
//
//   A short line            Gate::let_in           Claim in turn       claim_in_turn
//   Single requests first   Gate::place_for        Merge for a claim   Claim::merge
//   Judged in order         Backlog::judge         Supersede           Planner::supersede
//   A refusal stands        Backlog::keep_refusal  Runs                Run::stops
//   Sharing a transaction   take_turns             Shape               sweep and cut
//   Overtaking              Basket::allows         Idle merges         Planner::tidy
//   Netting                 netted                 Relying             Planner::relied_on
//   Taking turns            Planner::next          Reserved cash       Till
#pragma once

#include <deque>
#include <map>

#include "base/loop.h"
#include "contracts/pool/wallet/plan/choice.h"
#include "contracts/pool/wallet/plan/gate.h"
#include "contracts/pool/wallet/plan/till.h"
#include "wallet/review.h"

namespace pledger::pool::plan {

using wallet::Review;

// The mean pause between calls of Planner::tidy. Draw each at random, whatever else happens, so
// that a merge does not show when its notes came.
inline constexpr Duration kTidyPause = std::chrono::seconds(2);

class Planner {
 public:
  explicit Planner(size_t most_requests = kMaxRequestsPerTx) : most_requests_(most_requests) {}

  // What a seal holds. A job whose transaction it is must be finished first. Any other job that
  // spends the note, or carries the request, is forgotten.
  void finish(JobId id);
  void add(const Piece& piece);
  void remove(const Piece& piece);
  void settle(Ticket ticket);
  // The part of the balance that only the requests for which it is kept may take. Others are
  // judged as if it were not there. Of its room, `set_aside` is for the returns of releases.
  void set_reserve(const Balances& reserve, Amount set_aside = {});
  // Changes Want::reserved, even of a request that is in a job.
  void set_reserved(Ticket ticket, const Balances& reserved);
  // Changes Want::cash and Want::payment of a draw, even in a job. That job stays as it is.
  void set_cash(Ticket draw, Cash cash, const std::optional<LedgerRequest>& payment = {});
  // Keeps a note that was just added for the request that will name it, and that one alone.
  void set_aside(const Piece& piece);
  void set_bar(Bar bar);

  // A request that awaited approval is entered again once that is decided.
  void enter(Want want);
  bool has_job(Ticket ticket) const;
  // Whether, as last judged, the request needs none that is held or kept back to get an outcome. It
  // is in a job that has no doubtful refusal, or has no job yet and is refused beyond doubt.
  bool is_ending(Ticket ticket) const;
  // Take a mark, ask a quorum how far the ledger has committed, read that far, and give it back.
  // No refusal is sent before that has been done for it.
  Mark mark();
  void on_confirmed(Mark mark);

  // The job to prove now, if any. `cores` is how many proofs may run at once. It may replace some
  // of the `young` jobs, whose proofs have only just begun. List the newest first.
  std::optional<Job> next(const notes::Registry& registry, size_t cores,
                          std::span<const JobId> young = {});
  // A job that only merges notes, if no request is waiting and there are too many. Most calls
  // pass, as the random `dice` decide.
  std::optional<Job> tidy(uint64_t dice);
  // A job that only turns some of these notes into new ones, if any is free.
  std::optional<Job> renew(std::span<const Piece> pieces);
  // Whether a job that has been proved may be sent. One with a refusal may have to wait for a seal,
  // and one with a run for another job's commit. After `drop` the job is forgotten.
  Review review(JobId id);
  void on_committed(JobId id);
  // The job was never sent, and never will be.
  void forget(JobId id);
  // The job's transaction cannot commit. If it can, `next` gives the same job again, since
  // request keys link a failed transaction to every one that carries any of its requests.
  void fail(JobId id);

  // Refusals that became certain since the last call. Save them before a later job is sent, and
  // after a restart enter them as rulings.
  std::vector<Job::Item> take_rulings() { return std::exchange(rulings_, {}); }
  // Of the requests that are to commit, and are not sealed yet.
  // Rows at the gate count as far as the balance covers them on average.
  Backlog::Totals totals();

  // How many requests each start has to judge.
  size_t line_length() const { return backlog_.entries().size(); }

  // Save these before a later job is sent. After a restart, give them to `resume` and Want::place.
  Gate::Changes take_places() { return gate_.take_changes(); }
  void resume(const Gate::Started& started) { gate_.resume(started); }
  // Save these before the job is sent, and after a restart give each request its greatest as
  // Want::lead. `kept_back` is the oldest unsealed request that is held or has been.
  std::vector<std::pair<Ticket, Lead>> leads_of(JobId id, std::optional<Ticket> kept_back) const;

 private:
  // A job from its start to its seal.
  struct Open {
    enum State : uint8_t {
      pending,
      committed,
      doomed,  // One that it follows did not commit. It keeps its requests until its review.
    };
    Job job;
    std::set<JobId> follows;  // The jobs that must commit before it is sent.
    State state = pending;
  };

  void judge();
  void unfund(Ticket ticket);
  void check_funds();
  bool is_void(const Job& job) const;
  bool is_certain(const Job& job) const;
  void doom_followers_of(JobId id);
  std::set<JobId> jobs_with_rows_of(LaneId lane) const;
  std::set<JobId> relied_on(const Job& job) const;
  Sums unreserved() const { return sealed_ - reserve_ - room_set_aside_ - funds_; }
  std::optional<Job> choose_job(const Capacity& capacity, size_t cores,
                                std::span<const JobId> young);
  std::optional<Job> give_back(const Capacity& capacity, size_t cores) const;
  std::optional<Job> spend_note_set_aside() const;
  std::optional<Job> merge_reserve() const;
  Supply supply_of(const Stock& stock, std::span<const JobId> without = {}) const;
  std::optional<Job> compose(const Backlog& line, const Capacity& capacity, size_t cores,
                             std::span<const JobId> without = {}) const;
  std::optional<Job> prove_refusals(const Capacity& capacity, bool with_rows) const;
  std::optional<Job> supersede(const std::optional<Job>& job, std::span<const JobId> young,
                               const Capacity& capacity, size_t cores);
  std::optional<Job> compose_without(std::span<const JobId> ids, const Capacity& capacity,
                                     size_t cores);
  bool has_single(const Job& job) const;
  Job start(Job job);

  size_t most_requests_;
  Bar bar_ = [](Operation) { return std::nullopt; };
  Gate gate_;
  Backlog backlog_;
  Till till_;
  Sums sealed_;   // Of all notes, free or not.
  Sums reserve_;  // Without the room that is set aside.
  Sums room_set_aside_;
  std::map<Ticket, Want> funded_;
  Sums funds_;                                                 // What those will take.
  std::map<notes::PieceId, std::optional<Ticket>> set_aside_;  // These are never free.
  std::map<JobId, Open> jobs_;
  std::deque<JobId> failed_;
  std::vector<Job::Item> rulings_;
  JobId next_job_ = 1;
  size_t calls_until_dormant_ = 0;              // Of `tidy`. Each request puts that off.
  std::optional<uint64_t> calls_until_chosen_;  // Of `tidy`.
  bool has_just_merged_ = false;
  bool has_just_given_back_ = false;
  bool is_merging_ = false;  // `tidy` has begun, and has more to do.
  bool is_judged_ = false;
};

}  // namespace pledger::pool::plan
