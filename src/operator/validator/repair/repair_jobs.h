#pragma once

#include "validator/commit/commit_jobs.h"
#include "validator/repair/catch_up.h"
#include "validator/repair/remaking.h"
#include "validator/repair/seal_repair.h"
#include "validator/repair/seal_server.h"
#include "validator/repair/snapshot_givers.h"
#include "validator/repair/snapshot_server.h"
#include "validator/repair/spent_auditor.h"
#include "validator/repair/tail_repair.h"

namespace pledger::validator {

// How long a validator waits for seals that it cannot do without, before it starts again.
inline constexpr Duration kHistoryPatience = 3s;

// One replica's jobs that fetch the seals which it lacks or has spoiled, and serve those that peers
// lack.
class RepairJobs {
 public:
  // After any of these the replica should end.
  struct Events {
    std::function<void(const Error&)> fault;
    Callback<ValidatorId> snapshot_wanted;  // From that peer.
    Callback<Remaking::Start> remaking_wanted;
  };

  RepairJobs(Context& context, const Storage& storage, const CatchUp::History& history,
             CommitJobs& commits, SnapshotGivers& givers, const ReadSeals& read, Events events);

  bool lacks_vouchers() const { return catch_up_.is_behind() && givers_.are_too_few(); }
  bool may_replay() const;  // It has every seal that the log follows.

  void receive(ValidatorId from, const SealsWanted& wanted);
  void receive(ValidatorId from, SealCopies copies);
  // Gives the message that this fragment completes.
  std::optional<Message> join(ValidatorId from, const Fragment& fragment);
  void seal_damaged(ledger::SealNumber number) { seal_repair_.report(number); }
  void progressed(const Progress& progress);
  void tick();

  const CatchUp& catch_up() const { return catch_up_; }
  CatchUp& catch_up() { return catch_up_; }
  SnapshotServer& snapshot_server() { return snapshot_server_; }
  SpentAuditor& spent_auditor() { return spent_auditor_; }

 private:
  bool offers_snapshot() const;
  bool note_offer(ValidatorId from, const SealCopies& copies);  // Says whether it takes one.
  void take_snapshot_if_offered();
  bool awaits_seal(ledger::SealNumber number) const;
  void repaired(ledger::SealNumber number);
  void give_up_awaited_seal();
  void report_lost_oldest_seals();
  void look_at_own_disk();

  Context& context_;
  std::shared_ptr<store::StoredLedger> stored_;
  std::shared_ptr<const store::CertificateStore> certificates_;
  const CommitJobs& commits_;
  SnapshotGivers& givers_;
  Events events_;
  // Damaged seals whose request keys still count. Nothing can be judged without them. They are
  // mended from the newest down, so that each copy is checked against the seal after it.
  std::deque<ledger::SealNumber> awaited_seals_;
  Instant awaited_since_;  // For the first of them.
  Instant look_at_;
  bool is_looking_ = false;

  CatchUp catch_up_;
  FragmentSender fragment_sender_;
  FragmentJoiner joiner_;
  SealServer seal_server_;
  SnapshotServer snapshot_server_;
  SpentAuditor spent_auditor_;
  SealRepair seal_repair_;
  TailRepair tail_repair_;
  DeadEnd dead_end_;
  Lifetime lifetime_;
};

}  // namespace pledger::validator
