#pragma once

#include "validator/batches/courier.h"
#include "validator/batches/signing.h"
#include "validator/commit/proposer.h"
#include "validator/intake/batching.h"

namespace pledger::validator {

// Follows this validator's own records from intake to their receipts: batches them, has each batch
// signed, sends the body to everyone, and reminds the leader of it until it commits.
class Spreading {
 public:
  using Settle = Callback<SubmissionKey, Outcome>;

  Spreading(Context& context, Cadence& cadence, Signing& signing, BodyExchange& exchange,
            Courier& courier, const BodyStore& bodies, const Ordering& ordering, Proposer& proposer,
            Settle settle);

  void add(Submission submission) { batching_.add(std::move(submission)); }
  void judged(const Judged& judged);
  void leader_changed();
  // The ledger has skipped entries for a seal that had arrived by then. Receipts will not come for
  // a batch that may be among them, so its clients send again.
  void give_up(Instant fetched_at);
  void tick();

 private:
  struct Spread {
    SharedBody body;
    std::vector<SubmissionKey> keys;  // Of the admitted records.
    Instant cut_at;
    Instant sent_at;
    Instant reminded_at;
  };

  void sign(Records last, std::vector<SubmissionKey> keys);
  void spread(const SignedBody& own, const std::vector<SubmissionKey>& keys, Instant cut_at);
  std::vector<SubmissionKey> settle_bad(const Body& body, const std::vector<SubmissionKey>& keys);
  void remind_leader_of_those_before(Instant time);
  void give_up_those_before(Instant time);

  Context& context_;
  Cadence& cadence_;
  Signing& signing_;
  BodyExchange& exchange_;
  Courier& courier_;
  const BodyStore& bodies_;
  const Ordering& ordering_;
  Proposer& proposer_;
  Settle settle_;
  Batching batching_;
  std::map<BodyId, Spread> spread_;
};

}  // namespace pledger::validator
