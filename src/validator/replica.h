#pragma once

#include "validator/feed/feed_server.h"
#include "validator/history/old_seals.h"
#include "validator/intake/intake_jobs.h"
#include "validator/membership/reconfiguration.h"
#include "validator/repair/repair_jobs.h"
#include "validator/status.h"

namespace pledger::validator {

// One start of a validator on open storage. It holds the jobs and passes events between them, all
// on the node's loop.
class Replica {
 public:
  // After any of these it answers nobody, and should be destroyed by a later task.
  struct Endings {
    Callback<const Error&> fault;
    Callback<ValidatorId> snapshot_wanted;  // From that peer.
    Callback<Remaking::Start> remaking_wanted;
  };

  Replica(Context& context, Storage storage, FeedServer& feed, ShardServer& shard_server,
          Endings endings);

  void receive(ValidatorId from, Message message);
  void connection_closed(ValidatorId peer);
  void submit(Submission transaction, Respond respond);
  void submit(ledger::Act act, Respond respond);
  void confirm(const protocol::Confirm& call, Respond respond);
  OldSeals& old_seals() { return old_seals_; }
  void fault(const Error& error);  // Ends it.

  std::optional<order::Continuity> continuity() const { return commits_.ordering.continuity(); }
  const Head& head() const { return commits_.replay.head(); }
  // The newest that a peer has vouched for, or number 0. Only this may be named to a client.
  NamedSeal cross_checked_seal() const {
    return is_trusted() ? commits_.held_results.newest_released() : NamedSeal{};
  }
  const ProofChecks& proof_checks() const { return batches_.checks; }
  Status status() const;

 private:
  CommitJobs::Events commit_events();
  bool is_trusted() const;
  bool is_current() const;
  bool is_ready() const;
  bool wants_bodies() const;
  void progressed(Result<Progress> progress);
  void release_cross_checked();
  void update_state();
  void decline_bodies_if_long_behind();
  void withdraw_if_history_is_late();
  void tick();

  Context& context_;
  FeedServer& feed_;
  Endings endings_;
  bool has_ended_ = false;
  std::optional<order::Index> commit_when_trusted_;
  Instant untrusted_at_;  // When the core was last seen not to trust this node.
  FeedServer::State feed_state_ = FeedServer::State::closed;
  Instant tick_due_;
  Instant wanted_bodies_at_;
  BodyRefusal body_refusal_;
  const CatchUp::History history_at_start_;  // Read before `commits_` takes the log's contents.

  // One for each folder of jobs.
  BatchJobs batches_;
  CommitJobs commits_;
  IntakeJobs intake_;
  OldSeals old_seals_;
  RepairJobs repairs_;
  Reconfiguration reconfiguration_;
  Alarm ticker_;
};

}  // namespace pledger::validator
