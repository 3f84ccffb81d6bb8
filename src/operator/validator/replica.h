#pragma once

#include "validator/commit/voter.h"
#include "validator/feed/feed_server.h"
#include "validator/history/old_seals.h"
#include "validator/intake/intake_jobs.h"
#include "validator/membership/reconfiguration.h"
#include "validator/repair/repair_jobs.h"
#include "validator/status.h"

namespace pledger::validator {

// One opening of a validator's ledger. It holds the jobs and passes events between them, all
// on the node's loop.
class Replica {
 public:
  // After any of these it answers nobody, and should be destroyed by a later task.
  struct Endings {
    Callback<const Error&> fault;
    Callback<ValidatorId> snapshot_wanted;  // From that peer.
    Callback<Remaking::Start> remaking_wanted;
  };

  Replica(Context& context, Voter& voter, Storage storage, FeedServer& feed,
          ShardServer& shard_server, SnapshotGivers& givers, Endings endings);
  ~Replica() { voter_.set_listener(std::nullopt); }

  void receive(ValidatorId from, Message message);
  void submit(Submission transaction, Respond respond);
  void submit(ledger::Act act, Respond respond);
  void confirm(const protocol::Confirm& call, Respond respond);
  OldSeals& old_seals() { return old_seals_; }
  void fault(const Error& error);  // Ends it.

  const Head& head() const { return commits_.replay.head(); }
  // The newest that a peer has vouched for, or number 0. Only this may be named to a client.
  NamedSeal cross_checked_seal() const {
    return is_trusted() ? commits_.held_results.newest_released() : NamedSeal{};
  }
  std::optional<double> use_of_links() const { return intake_.intake.use_of_links(); }
  const ProofChecks& proof_checks() const { return batches_.checks; }
  Status status() const;

 private:
  CommitJobs::Events commit_events();
  bool is_trusted() const;
  bool is_current() const;
  bool is_ready() const;
  void progressed(Result<Progress> progress);
  void release_cross_checked();
  void update_state();
  void update_feed_state();
  void tick();

  Context& context_;
  Voter& voter_;
  FeedServer& feed_;
  Endings endings_;
  bool has_ended_ = false;
  std::optional<order::Index> commit_when_trusted_;
  FeedServer::State feed_state_ = FeedServer::State::closed;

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
