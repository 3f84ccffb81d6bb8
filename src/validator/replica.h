#pragma once

#include "validator/batches/cosigning.h"
#include "validator/commit/clock_check.h"
#include "validator/commit/format_switch.h"
#include "validator/commit/held_results.h"
#include "validator/commit/sealing.h"
#include "validator/commit/upkeep.h"
#include "validator/feed/feed_server.h"
#include "validator/history/old_seals.h"
#include "validator/intake/confirmations.h"
#include "validator/intake/intake.h"
#include "validator/intake/precheck.h"
#include "validator/intake/spreading.h"
#include "validator/membership/reconfiguration.h"
#include "validator/repair/agreement.h"
#include "validator/repair/catch_up.h"
#include "validator/repair/seal_repair.h"
#include "validator/repair/seal_server.h"
#include "validator/repair/snapshot_server.h"
#include "validator/status.h"
#include "validator/storage.h"

namespace pledger::validator {

// One start of a validator on open storage. It holds the jobs and passes events between them, all
// on the node's loop.
class Replica {
 public:
  // After either of these it answers nobody, and should be destroyed by a later task.
  struct Endings {
    Callback<const Error&> fault;
    Callback<ValidatorId> snapshot_wanted;  // From that peer.
  };

  Replica(Context& context, Storage storage, FeedServer& feed, ShardServer& shard_server,
          Endings endings);

  void receive(ValidatorId from, Message message);
  void connection_closed(ValidatorId peer);
  void submit(Submission transaction, Respond respond);
  void submit(ledger::Act act, Respond respond);
  void confirm(const protocol::Confirm& call, Respond respond);
  OldSeals& old_seals() { return old_seals_; }
  void lower_max_old_disks(ValidatorId count) { ordering_.tell().lower_max_old_disks(count); }

  const Head& head() const { return replay_.head(); }
  // The newest that a peer has vouched for, or number 0. Only this may be named to a client.
  NamedSeal cross_checked_seal() const {
    return is_trusted() ? held_results_.newest_released() : NamedSeal{};
  }
  Status status() const;

 private:
  KnownLeader known_leader() const;
  Ordering::Events ordering_events();
  bool is_trusted() const;
  bool is_current() const;
  bool is_ready() const;
  bool wants_bodies() const;
  void join(ValidatorId from, const Fragment& fragment);
  void serve_seals(ValidatorId from, const SealsWanted& wanted);
  void take_seals(ValidatorId from, SealCopies copies);
  bool awaits_seal(ledger::SealNumber number) const;
  void repaired(ledger::SealNumber number);
  void give_up_awaited_seal();
  void body_held(const BodyId& id);
  void progressed(Result<Progress> progress);
  void release_cross_checked();
  void update_state();
  void withdraw_if_history_is_late();
  void fault(const Error& error);
  void tick();

  Context& context_;
  FeedServer& feed_;
  std::shared_ptr<store::StoredLedger> stored_;
  // Damaged seals whose request keys still count. Nothing can be judged without them. They are
  // mended from the newest down, so that each copy is checked against the seal after it.
  std::deque<ledger::SealNumber> awaited_seals_;
  Instant awaited_since_;  // For the first of them.
  Endings endings_;
  bool has_ended_ = false;
  std::optional<order::Index> commit_when_trusted_;
  Instant untrusted_at_;  // When the core was last seen not to trust this node.
  FeedServer::State feed_state_ = FeedServer::State::closed;
  Instant tick_due_;

  Cadence cadence_;
  BodyStore bodies_;
  ProofChecks checks_;
  Cosigning cosigning_;
  BodyExchange exchange_;
  Replay replay_;
  CrossCheck cross_check_;
  CatchUp catch_up_;
  Ordering ordering_;
  Proposer proposer_;
  Sealing sealing_;
  FormatSwitch format_switch_;
  ClockCheck clock_check_;
  SignerChoice signer_choice_;
  Signing signing_;
  Courier courier_;
  Spreading spreading_;
  HeldResults held_results_;
  Intake intake_;
  Confirmations confirmations_;
  Precheck precheck_;
  Upkeep upkeep_;
  OldSeals old_seals_;
  FragmentSender fragment_sender_;
  SealServer seal_server_;
  SnapshotServer snapshot_server_;
  FragmentJoiner joiner_;
  SealRepair repair_;
  Agreement agreement_;
  Reconfiguration reconfiguration_;
  Alarm ticker_;
};

}  // namespace pledger::validator
