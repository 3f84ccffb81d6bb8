#include "validator/commit/commit_jobs.h"

namespace pledger::validator {

CommitJobs::CommitJobs(Context& context, Storage& storage, Ordering& lasting, BatchJobs& batches,
                       Events events)
    : fault(std::move(events.fault)),
      replay(context, storage.ledger, std::move(events.progressed)),
      cross_check(
          context, replay.head(), lasting.ack_routes(), [this] { return ordering.core().leader(); },
          std::move(events.cross_checked)),
      ordering(lasting),
      attachment(ordering, replay, batches.cadence,
                 {.before_output = std::bind_front(&Proposer::propose_if_due, &proposer),
                  .leader_changed =
                      [this, tell_others = std::move(events.leader_changed)]() mutable {
                        proposer.leader_changed();
                        sealing.leader_changed();
                        leader_watch.begin_again();
                        certifier.leader_changed();
                        tell_others();
                      },
                  .committed = std::bind_front(&Proposer::committed, &proposer),
                  .read_confirmed = std::move(events.read_confirmed),
                  .seals_wanted = std::move(events.seals_wanted),
                  .unsynced_since = std::bind_front(&Upkeep::unsynced_since, &upkeep)}),
      proposer(context, batches.cadence, batches.bodies, batches.exchange, ordering, sealing),
      sealing(context, ordering, replay,
              {.format = std::bind_front(&FormatSwitch::due, &format_switch),
               .segment = std::move(events.due_segment),
               .update = std::move(events.due_update),
               .call_off = std::move(events.is_call_off_due)}),
      format_switch(context, ordering, replay.head(),
                    std::bind_front(&Sealing::record_is_due, &sealing)),
      clock_check(context),
      leader_watch(context, batches.bodies, ordering, replay.head()),
      placement(context, ordering),
      held_results(replay.head(), cross_check, std::move(events.released)),
      upkeep(context, storage.ledger, storage.certificates, ordering,
             {.synced = std::bind_front(&Certifier::synced, &certifier), .fault = std::ref(fault)}),
      all_clear(context, ordering.core(), storage.archive(), replay.head(),
                std::bind_front(&BadProofs::found, &bad_proofs)),
      certifier(context, storage.certificates, std::move(storage.own_chain), all_clear,
                [this] { return ordering.core().leader(); },
                {.certified =
                     [this, publish = std::move(events.certified)](
                         const ledger::Certificate& certificate, std::vector<SharedSealed> seals) {
                       publish(certificate, std::move(seals));
                       upkeep.certified(certificate.seal);
                     },
                 .fault = std::ref(fault)}),
      bad_proofs(context, storage.archive(), replay.head(), storage.bad_proof,
                 std::bind_front(&Certifier::refuse_from, &certifier)),
      sampling(context, replay, std::bind_front(&BadProofs::found, &bad_proofs)) {}

void CommitJobs::body_held(const BodyId& id, std::span<const ledger::Prepared> records) {
  replay.read_ahead(records);
  proposer.offer(id);
  leader_watch.body_held(id);
}

void CommitJobs::progressed(Progress progress) {
  if (progress.absorbed) {
    leader_watch.begin_again();
    ordering.gate().date_limit().reached(progress.head.seal.unix_time_ms);
  }
  sealing.progressed(progress);
  certifier.progressed(progress);
  upkeep.progressed(progress);
  bad_proofs.progressed(progress);
  sampling.progressed(progress);
  proposer.progressed(progress);
  cross_check.progressed(progress);
  held_results.hold(std::move(progress));
}

std::optional<std::string> CommitJobs::problem(Instant now) const {
  if (auto bad_proof = bad_proofs.problem()) return bad_proof;
  if (auto in_order = ordering.problem()) return in_order;
  if (!cross_check.is_stuck() || !ordering.core().available(now)) return std::nullopt;
  return "no peer's replay has agreed with its own, so a leader may have misled it";
}

void CommitJobs::tick(Instant now) {
  clock_check.tick(ordering.core().majority_time_ms(now), replay.head().seal.unix_time_ms);
  leader_watch.tick();
  placement.tick();
  sealing.tick();
  all_clear.tick(certifier.certified());
  certifier.tick();
  upkeep.tick();
  bad_proofs.tick();
  sampling.tick();
  format_switch.tick();
  // Replays that differ only in what no seal holds agree again after the next seal.
  const ledger::SealNumber seal = replay.head().seal.number;
  if (cross_check.is_stuck() && certifier.certified() == seal) sealing.want(seal + 1);
}

}  // namespace pledger::validator
