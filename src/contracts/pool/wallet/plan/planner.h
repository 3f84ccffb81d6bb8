// Chooses the notes and the transactions for one member's requests. It has no clock and no I/O.
//
// Pieces are chosen only when a proof can start, and only among sealed ones, so no job depends on
// another and a failure cancels nothing else. A request that must wait holds the pieces that it
// will need, and all that wait are planned afresh whenever pieces are sealed.
#pragma once

#include "contracts/pool/wallet/plan/gathering.h"
#include "contracts/pool/wallet/plan/round.h"

namespace pledger::wallet::plan {

class Planner {
 public:
  explicit Planner(const Policy& policy) : policy_(policy), gathering_(policy.share_transactions) {}

  // A piece that was sealed, and one that another copy of the wallet spent.
  void add(const Piece& piece);
  void remove(const Piece& piece);

  // What the member will have once every covered request has committed.
  Balances projected() const { return backlog_.projected(total_); }
  // A request that projected() covers. It gets a job however the notes are cut.
  void admit(const Want& want);
  void refuse(const Want& want);
  // Forgets the requests that have no job. After `remove` or `abandon`, call it before `plan`, and
  // admit them again: some may no longer be covered.
  void withdraw_waiting();

  // Ask before each `plan`. Unless it is zero, let requests gather for so long and ask again.
  Duration time_to_gather(Instant now);
  // The jobs to start now. Call it after any other call that changes the planner.
  std::vector<Job> plan(Instant now);
  // If there are too many pieces, about how long to wait before `tidy`, which merges some. The
  // consortium's `members` share the ledger for this.
  std::optional<Duration> time_to_tidy(size_t members) const;
  std::vector<Job> tidy(Instant now);

  // Carries on with a job from before a restart, under a new id and in no slot. Its inputs must
  // have been added.
  Job resume(Job job);
  // Frees a job's slot. Call it once for each job, when its proof ends. Returns whether
  // anything may have been waiting for it.
  bool on_proved(bool can_wait);
  // The job committed, and its outputs are about to be added.
  void finish(const Job& job);
  // The job cannot commit, so its inputs are free again.
  void abandon(const Job& job);

 private:
  size_t free_slots(bool can_wait) const;
  bool has_idle_slots() const { return 2 * free_slots(true) > policy_.slots; }
  size_t most_pieces_on_a_side() const;
  void unsettle();
  bool has_blocked() const;
  void cut_mixtures();
  void merge_before_drained(Side side);
  void merge_in_hoard();
  void merge_surplus();
  void plan_class(bool of_files, bool afresh);
  void plan_refusals(bool of_files);
  void start(Draft draft, bool can_wait);
  void launch(Job job);

  Policy policy_;
  Stock stock_;
  Balances total_;  // Of the stock, held pieces included.
  Backlog backlog_;
  Demand demand_;
  Gathering gathering_;
  std::array<Blocked, 2> blocked_;  // Singles, then files.
  bool holds_are_stale_ = false;
  // A file may leave thousands of pieces, so each of its rows earns a merge ahead of a hoard's
  // pace.
  size_t earned_merges_ = 0;
  size_t proving_ = 0;
  size_t proving_that_can_wait_ = 0;
  JobId next_job_ = 1;
  std::vector<Job> started_;  // During `plan` and `tidy`.
};

}  // namespace pledger::wallet::plan
