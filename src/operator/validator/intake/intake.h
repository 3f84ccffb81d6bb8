#pragma once

#include <deque>
#include <map>

#include "validator/context.h"
#include "validator/intake/link_window.h"
#include "validator/intake/submission.h"

namespace pledger::validator {

// Decides whether a submission is taken, and holds its callers until it has an outcome.
// `unavailable` and `busy` are only ever said of a record that was not passed on.
class Intake {
 public:
  struct Conditions {
    bool ready = false;
    bool has_room = true;           // On its disk, and among the proofs that wait.
    bool has_room_to_spare = true;  // For a record from afar.
    ledger::SealNumber seal = 0;
  };

  Intake(Context& context, std::function<Conditions()> conditions, Callback<Submission> pass_on);

  void submit(Submission submission, Respond respond);
  // Ends a record that was passed on.
  void settle(const SubmissionKey& key, const Outcome& outcome);

  void seal_reached();
  void tick();
  // The share of its window that is asked for. None while the links set no limit.
  std::optional<double> use_of_links() const;

 private:
  struct Pending {
    Instant taken_at;
    size_t bytes = 0;
    size_t cost = 0;
    Instant answer_by;
    std::vector<Respond> callers;

    void answer(const Outcome& outcome);
  };

  // A call that names a seal which this validator has not reached yet, or waits for the links.
  struct Early {
    Submission submission;
    Respond respond;
    Instant give_up_at;
  };

  void consider(Submission submission, Respond respond, Instant give_up_at);
  void hold(Pending& pending, Respond respond) const;
  bool is_full_for(const Submission& submission) const;
  LinkWindow::Load load() const;
  bool are_links_full() const { return pending_cost_ >= window_.limit().value_or(SIZE_MAX); }
  void take_those_waiting();

  Context& context_;
  std::function<Conditions()> conditions_;
  Callback<Submission> pass_on_;
  Duration target_wait_;
  std::map<SubmissionKey, Pending> pending_;
  size_t pending_bytes_ = 0;
  size_t pending_cost_ = 0;
  std::vector<Early> early_;
  LinkWindow window_{context_.size()};
  std::deque<Early> waiting_for_links_;
  std::deque<Instant> settled_lately_;
};

}  // namespace pledger::validator
