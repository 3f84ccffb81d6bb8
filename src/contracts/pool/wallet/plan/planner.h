// Packs the requests that the judge offers into transactions, and chooses their notes. It decides
// no outcome, and has no clock and no I/O.
//
// The caller asks for a job whenever a proof can start. A job spends only sealed notes, so none
// needs another's change. Each rule of docs/developers/note-choice.md is in one place:
//
//   Single requests first   Packing::pack_all      Merge for a claim   Claim::merge
//   Netting                 Purse                  Supersede           Planner::supersede
//   Claim in turn           Packing::claim_for     Shape               sweep and cut
//   Returns                 Planner::give_back     Idle merges         Planner::tidy
//   Reserved cash           Till                   Hints               Planner::out_of_hints
#pragma once

#include <map>
#include <set>

#include "base/loop.h"
#include "contracts/pool/wallet/judge/judge.h"
#include "contracts/pool/wallet/plan/choice.h"
#include "contracts/pool/wallet/plan/till.h"

namespace pledger::pool::plan {

using wallet::Review;
using wallet::Stage;

// The mean pause between calls of Planner::tidy. Draw each at random, whatever else happens, so
// that a merge does not show when its notes came.
inline constexpr Duration kTidyPause = std::chrono::seconds(2);

using Jobs = std::map<JobId, Job>;

// Looks after the requests that are completed in their turn.
class Completer {
 public:
  virtual ~Completer() = default;

  // For a job that is about to start. If it has amended any request, the job must be chosen again.
  virtual bool amend(const Job& job, const Jobs& in_flight) = 0;
  // For a job that the judge would send.
  virtual Review review(const Job& job, const Jobs& in_flight) = 0;
};

// The rows that a light wallet knows of, and has yet to read.
class Mail {
 public:
  virtual ~Mail() = default;

  virtual bool is_unread() const = 0;
  // Whether some came before this request, and may change its outcome.
  virtual bool holds_up(const Run::Offer& offer) const = 0;
};

// It tells the judge of each job's start and end.
class Planner {
 public:
  explicit Planner(judging::Judge& judge, size_t most_requests = kMaxRequestsPerTx)
      : judge_(judge), most_requests_(most_requests) {}

  // These must outlive the planner's use.
  void set_mail(const Mail& mail) { mail_ = &mail; }
  void set_completer(Completer& completer) { completer_ = &completer; }
  void set_listeners(const Batch::Listeners& listeners) { listeners_ = &listeners; }

  // What a seal holds. A job whose transaction it is must be finished first. Any other job that
  // spends the note, or carries the request, is forgotten.
  void finish(JobId id);
  void add(const Piece& piece) { till_.add(piece); }
  void remove(const Piece& piece);
  void settle(Rank rank);
  void forget_job_of(Rank rank);
  // The job is in a seal that the books have yet to reach. Add its notes now, and finish it then.
  void on_ahead(JobId id) { ahead_.insert(jobs_.extract(id)); }
  // The cash that only the returns of payments may spend.
  void set_reserve(Amount cash) { reserved_cash_ = cash; }
  // Meanwhile no request but a stop goes into a job if it needs a numbered key or a note.
  // Another copy has its turn.
  void give_way(bool gives) { gives_way_ = gives; }
  // What the next jobs are proved against.
  void set_anchor(const ledger::Footing& anchor) {
    anchor_ = anchor;
    judge_.set_has_refusal_keys(has_numbered_keys(anchor.format));
  }
  // Idle merges leave notes for so many jobs at once. Keep the figure across restarts.
  uint32_t most_busy_cores() const { return most_busy_cores_; }
  void set_most_busy_cores(uint32_t cores) { most_busy_cores_ = cores; }
  // Keeps a released note that was just added for its return, which in a freeze must spend it.
  void set_aside(const Piece& piece);

  // The job to prove now, if any. `cores` is how many proofs may run at once. It may replace some
  // of the `young` jobs, whose proofs have only just begun. List the newest first.
  std::optional<Job> next(const notes::Registry& registry, size_t cores,
                          std::span<const JobId> young = {});
  // The room that the notes will hold, whichever of the jobs in flight commit.
  Amount least_room() const;
  // As Contract::backlog.
  double backlog() const;
  // Whether another call of `next` would get further through a long file's blocked rows.
  bool is_unfinished() const { return is_unfinished_; }
  // A job that only merges or splits notes, if no request is waiting for any and there are too many
  // or too few. Most calls pass, as the random `dice` decide.
  std::optional<Job> tidy(uint64_t dice);
  // A job that only turns some of these notes into new ones, if any is free.
  std::optional<Job> renew(std::span<const Piece> pieces);
  std::optional<Job> knock(std::optional<Knock> knock);
  Job stand_in() { return start({judge_.begin(), Job{}}); }
  const Jobs& in_flight() const { return jobs_; }

  // As Judge::review. After `send` the job counts as sent, and after `drop` it is forgotten.
  Review review(JobId id);
  // The job's transaction cannot commit. If it can, `next` gives the same job again, since
  // request keys link a failed transaction to every one that carries any of its requests.
  void fail(JobId id);

 private:
  bool is_mail_unread() const { return mail_ != nullptr && mail_->is_unread(); }
  Review judged(JobId id);
  std::optional<Job> failed_job();
  size_t notes_at_rest() const;
  std::optional<Job> split();
  void split_cash_beside_acceptances(Job& job) const;
  size_t full_jobs_waiting() const;
  std::vector<MemberId> out_of_hints(std::span<const JobId> without) const;
  bool is_set_aside(const Piece& piece) const;
  const Piece* note_for(const Run::Offer& offer) const;
  std::optional<Choice> choose_job(Capacity capacity, size_t cores, std::span<const JobId> young);
  std::optional<Choice> choose_once(const Capacity& capacity, size_t cores,
                                    std::span<const JobId> young);
  bool parts_lost_releases(const Job& job) const;
  std::optional<Choice> give_back(const Capacity& capacity, size_t cores);
  std::optional<Choice> spend_note_set_aside();
  Supply supply_of(const Stock& stock, std::span<const JobId> without = {}) const;
  Choice compose(const Capacity& capacity, size_t cores, std::span<const JobId> without = {});
  bool could_share_with_more(std::span<const JobId> ids) const;
  std::optional<Choice> supersede(const Choice& choice, std::span<const JobId> young,
                                  const Capacity& capacity, size_t cores);
  Job start(Choice choice);
  void forget(JobId id, bool is_replaced = false);

  judging::Judge& judge_;
  Completer* completer_ = nullptr;
  const Mail* mail_ = nullptr;
  const Batch::Listeners* listeners_ = nullptr;
  size_t most_requests_;
  ledger::Footing anchor_;
  Till till_;
  Amount reserved_cash_;
  std::map<ledger::Position, Piece> set_aside_;  // These are never free.
  Jobs jobs_;
  Jobs ahead_;
  std::set<JobId> given_up_;  // Their proofs go on until the next job replaces them.
  JobId next_job_{1};
  uint32_t most_busy_cores_ = 0;
  std::optional<size_t> cores_;     // At the last call of `next`.
  size_t full_jobs_left_ = 0;       // That were waiting when `next` last found no full one.
  size_t requests_stuck_ = 0;       // That it then left for lack of notes.
  size_t choices_in_vain_ = 0;      // In a row, since the completer amended their requests.
  size_t calls_until_dormant_ = 0;  // Of `tidy`. Each request puts that off.
  std::optional<uint64_t> calls_until_chosen_;  // Of `tidy`.
  bool has_stuck_ = false;                      // The last call of `next` lacked notes.
  bool is_unfinished_ = false;
  bool gives_way_ = false;
  bool has_just_merged_ = false;
  bool has_just_given_back_ = false;
  bool is_merging_ = false;  // `tidy` has begun, and has more to do.
};

}  // namespace pledger::pool::plan
