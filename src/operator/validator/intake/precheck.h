// Answers the records that would cost the cluster far more than they cost their sender.
#pragma once

#include <deque>
#include <map>

#include "validator/commit/replay.h"
#include "validator/intake/submission.h"

namespace pledger::validator {

// Anyone can copy a committed transaction from the feed, send a refused one again, or write an act.
// And a region that returns sends, all at once, every transaction that expired while it was away.
// Each would be verified, and then stored and replayed by every validator. So this validator's own
// ledger is asked first, and only what might still commit is passed on.
class Precheck {
 public:
  struct Events {
    Callback<Respond> confirm;
    Callback<Submission, Respond> passed;
  };

  Precheck(Context& context, Replay& replay, Events events)
      : context_(context), replay_(replay), events_(std::move(events)) {}

  void check_transaction(Submission submission, Respond respond);
  // Its endorsements are cut down to those that count.
  void check_act(ledger::Act act, Respond respond);

  // A peer has vouched for the ledger up to this seal.
  void cross_checked(const ledger::SealHeader& seal) { cross_checked_ = seal; }

 private:
  struct Waiting;
  struct Expired {
    ledger::Record record;
    Respond respond;
  };

  // Null, after answering `busy`, if too much is being checked.
  std::unique_ptr<Waiting> take(size_t bytes, Respond respond);
  void check_uncommitted(Submission submission, Respond respond, bool has_expired);
  void verify_oldest_expired();
  void refuse_as_expired(Respond respond);
  void pass_on(Submission submission, Respond respond);
  void check_turn(ledger::Act act, std::unique_ptr<Waiting> waiting);
  void refuse_act(const ledger::Receipt& receipt, std::unique_ptr<Waiting> waiting);
  void remember_refusal(const SubmissionKey& key, const ledger::Receipt& receipt);

  Context& context_;
  Replay& replay_;
  Events events_;
  ledger::SealHeader cross_checked_;
  std::shared_ptr<std::atomic<size_t>> waiting_bytes_ = std::make_shared<std::atomic<size_t>>();
  std::map<SubmissionKey, ledger::Receipt> refusals_;
  std::deque<SubmissionKey> refusals_by_age_;
  std::deque<Expired> expired_;  // The first is being verified.
  Lifetime lifetime_;
};

}  // namespace pledger::validator
