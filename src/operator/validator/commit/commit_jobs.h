#pragma once

#include "validator/batches/batch_jobs.h"
#include "validator/commit/bad_proofs.h"
#include "validator/commit/certifier.h"
#include "validator/commit/clock_check.h"
#include "validator/commit/format_switch.h"
#include "validator/commit/held_results.h"
#include "validator/commit/leader_watch.h"
#include "validator/commit/placement.h"
#include "validator/commit/proposer.h"
#include "validator/commit/sampling.h"
#include "validator/commit/sealing.h"
#include "validator/commit/upkeep.h"
#include "validator/storage.h"

namespace pledger::validator {

// One replica's jobs that order bodies, replay them, and close, sync and certify seals.
struct CommitJobs {
  struct Events {
    Callback<Result<Progress>> progressed;  // Pass it on to `progressed`, after the other jobs.
    Task cross_checked;
    HeldResults::Events released;
    std::function<void(const ledger::Certificate&, std::vector<SharedSealed>)> certified;
    Task leader_changed;
    Callback<order::ConfirmedRead> read_confirmed;
    Callback<order::Index> seals_wanted;
    std::function<std::optional<RecordSegment>()> due_segment;
    std::function<std::optional<ledger::SignedUpdate>()> due_update;
    std::function<bool()> is_call_off_due;
    Callback<Error> fault;
  };

  CommitJobs(Context& context, Storage& storage, Ordering& lasting, BatchJobs& batches,
             Events events);

  void body_held(const BodyId& id, std::span<const ledger::Prepared> records);
  void progressed(Progress progress);
  void tick(Instant now);
  std::optional<std::string> problem(Instant now) const;

  Callback<Error> fault;
  Replay replay;
  CrossCheck cross_check;
  Ordering& ordering;
  Ordering::Attachment attachment;
  Proposer proposer;
  Sealing sealing;
  FormatSwitch format_switch;
  ClockCheck clock_check;
  LeaderWatch leader_watch;
  Placement placement;
  HeldResults held_results;
  Upkeep upkeep;
  AllClear all_clear;
  Certifier certifier;
  BadProofs bad_proofs;
  Sampling sampling;
};

}  // namespace pledger::validator
