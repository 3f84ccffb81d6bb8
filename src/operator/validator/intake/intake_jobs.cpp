#include "validator/intake/intake_jobs.h"

namespace pledger::validator {

IntakeJobs::IntakeJobs(Context& context, BatchJobs& batches, CommitJobs& commits,
                       std::function<bool()> is_ready, Callback<Respond> confirm)
    : precheck(
          context, commits.replay,
          {.confirm = std::move(confirm), .passed = std::bind_front(&Intake::submit, &intake)}),
      intake(
          context,
          [&batches, &commits, is_ready = std::move(is_ready)] {
            return Intake::Conditions{
                .ready = is_ready(),
                .has_room = commits.upkeep.has_disk_space() && !batches.checks.is_behind(),
                .has_room_to_spare = batches.checks.has_time_to_spare(),
                .seal = commits.replay.head().seal.number};
          },
          std::bind_front(&Spreading::add, &spreading)),
      spreading(context, batches.cadence, batches.signing, batches.exchange, batches.courier,
                batches.bodies, commits.ordering, commits.proposer,
                std::bind_front(&Intake::settle, &intake)),
      confirmations(context, commits.ordering, commits.replay, commits.cross_check) {}

void IntakeJobs::progressed(const Progress& progress) {
  if (progress.absorbed) {
    spreading.give_up(progress.fetched_at);
    confirmations.forget_ends();
  }
  if (!progress.seals.empty()) intake.seal_reached();
}

void IntakeJobs::tick() {
  intake.tick();
  spreading.tick();
  confirmations.answer_due();
}

}  // namespace pledger::validator
