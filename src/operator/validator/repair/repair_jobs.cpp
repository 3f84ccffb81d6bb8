#include "validator/repair/repair_jobs.h"

#include "ledger/recent_keys.h"
#include "store/kept_checkpoints.h"

namespace pledger::validator {

RepairJobs::RepairJobs(Context& context, const Storage& storage, const CatchUp::History& history,
                       CommitJobs& commits, SnapshotGivers& givers, const ReadSeals& read,
                       Events events)
    : context_(context),
      stored_(storage.ledger),
      certificates_(storage.certificates),
      commits_(commits),
      givers_(givers),
      events_(std::move(events)),
      awaited_seals_(stored_->damaged_recent_seals()),
      awaited_since_(context.now()),
      look_at_(context.now() + kHistoryPatience),
      catch_up_(context,
                {commits.replay.head(),
                 [&commits] {
                   return commits.replay.overloaded() || commits.ordering.halt().has_value();
                 },
                 std::bind_front(&Replay::absorb, &commits.replay)},
                history, [&commits] { return commits.ordering.core().leader(); }),
      fragment_sender_(context),
      joiner_(context),
      seal_server_(
          context,
          [this, read](const SealRange& range, Callback<std::vector<ledger::SealFiles>> done) {
            // The archive goes on past the head if this start has met a damaged seal or checkpoint.
            if (range.first <= commits_.replay.head().seal.number)
              return read(range, std::move(done));
            SealReader::read_from(context_, stored_->shared_archive(), range, std::move(done));
          },
          fragment_sender_),
      snapshot_server_(context, storage.ledger, fragment_sender_),
      spent_auditor_(context, storage.ledger, storage.spent_audit, read, events_.fault),
      seal_repair_(
          context, storage.archive(),
          [&head = commits.replay.head()] {
            return SealRepair::Span{head.coded.through, head.seal.number, head.seal_hash};
          },
          std::bind_front(&RepairJobs::repaired, this)),
      tail_repair_(context, storage.archive(), [this] { look_at_ = {}; }),
      dead_end_(context, storage.archive(), commits.replay.head(),
                [this](store::CodingRecord record) {
                  events_.remaking_wanted(
                      {stored_, commits_.replay.head().seal.number, std::move(record)});
                }) {
  if (!awaited_seals_.empty()) seal_repair_.report(awaited_seals_.front());
}

bool RepairJobs::may_replay() const {
  return awaited_seals_.empty() && catch_up_.has_whole_history();
}

std::optional<Message> RepairJobs::join(ValidatorId from, const Fragment& fragment) {
  catch_up_.hearing();
  seal_repair_.hearing_from(from);
  return joiner_.add(from, fragment);
}

void RepairJobs::progressed(const Progress& progress) {
  if (progress.absorbed) look_at_ = context_.now() + kHistoryPatience;
  catch_up_.progressed();
  // It may then be dropped, with the seal that would show a copy of it to be true.
  if (!awaited_seals_.empty() &&
      awaited_seals_.front() < ledger::RecentKeys::first_kept(progress.head.seal.number)) {
    events_.fault({store::kDamaged, "the damaged seals are no longer recent"});
  }
}

// Every seal that is not coded must be here whole, and no scrub reads before the archive's first.
void RepairJobs::report_lost_oldest_seals() {
  if (catch_up_.is_behind() || !awaited_seals_.empty()) return;
  const ledger::SealNumber newest_lost = stored_->archive().first() - 1;
  if (newest_lost > commits_.replay.head().coded.through) seal_repair_.report(newest_lost);
}

// What this validator could not read may be the only copy, so it does not wait for peers alone.
void RepairJobs::look_at_own_disk() {
  if (awaited_seals_.empty() && catch_up_.has_whole_history()) return;
  if (is_looking_ || context_.now() < look_at_) return;
  is_looking_ = true;
  const ledger::SealNumber head = commits_.replay.head().seal.number;
  offload(
      context_.threads.readers, context_.threads.loop,
      [stored = stored_, head] { return stored->can_pass(head); },
      lifetime_.guard([this, head, began = context_.now()](bool can_pass) {
        is_looking_ = false;
        look_at_ = context_.now() + kHistoryPatience + (context_.now() - began);
        if (head != commits_.replay.head().seal.number) return;
        if (can_pass)
          return events_.fault({store::kDamaged, "what could not be read can be read again"});
        if (awaited_seals_.empty()) tail_repair_.stuck_at(commits_.replay.head().seal);
      }));
}

void RepairJobs::tick() {
  look_at_own_disk();
  catch_up_.tick();
  using Link = FragmentSender::Link;
  // A recovery's epoch begins with two seals, and can close no third without a majority.
  const ledger::SignedUpdate* link = context_.validators()->last_recovery();
  const bool is_at_start = link != nullptr && commits_.replay.head().seal.number <=
                                                  link->recovery->terms.kept.number + 2;
  fragment_sender_.set_link(is_at_start             ? Link::awaited
                            : catch_up_.is_behind() ? Link::free
                                                    : Link::shared);
  take_snapshot_if_offered();
  report_lost_oldest_seals();
  seal_repair_.tick();
  if (awaited_seals_.empty()) dead_end_.tick();
}

// A snapshot would fill the leader's link, which every commit crosses. But it may have been elected
// by voters that all lack a ledger. After a recovery those are trusted, and nothing is certified.
bool RepairJobs::offers_snapshot() const {
  const order::Core& core = commits_.ordering.core();
  return !commits_.ordering.leads() || commits_.certifier.is_stuck() ||
         std::ranges::none_of(core.membership().voters, [&](ValidatorId id) {
           return id != context_.self() && core.trusted_nonce(id, context_.now());
         });
}

void RepairJobs::receive(ValidatorId from, const SealsWanted& wanted) {
  if (wanted.first == kHeadWanted.first) {
    return context_.send(from, SealCopies{.last = commits_.certifier.certified(),
                                          .snapshot_end = stored_->snapshot_end()});
  }
  // The disk's certificate will do, though a new epoch has certified nothing yet.
  const ledger::SealNumber certified =
      certificates_->newest().value_or(ledger::Certificate{}).seal.number;
  const ledger::SealNumber snapshot = stored_->snapshot_seal();
  seal_server_.serve(from, wanted,
                     {.last = commits_.replay.head().seal.number,
                      .whole_history = catch_up_.has_whole_history(),
                      .coded_through = commits_.replay.head().coded.through,
                      .snapshot_end = offers_snapshot() ? stored_->snapshot_end() : 0,
                      .snapshot_needs = certified <= snapshot ? snapshot + 1 : 0});
}

void RepairJobs::receive(ValidatorId from, SealCopies copies) {
  if (copies.first == kHeadWanted.first) {
    givers_.heard(from, copies.snapshot_end, copies.last > commits_.replay.head().seal.number);
    return dead_end_.heard(from, copies.last);
  }
  if (copies.last == 0 && copies.seals.empty()) return catch_up_.receive(from, std::move(copies));
  givers_.heard_head(from, copies.last);
  if (const auto kept = givers_.vouched_kept_seal(); kept && copies.snapshot_needs <= kept->number)
    copies.snapshot_needs = 0;
  if (note_offer(from, copies)) return take_snapshot_if_offered();
  if (awaits_seal(copies.first) && copies.last < copies.first && copies.seals.empty())
    return give_up_awaited_seal();
  seal_repair_.awaits(copies) ? seal_repair_.receive(from, std::move(copies))
                              : catch_up_.receive(from, std::move(copies));
}

bool RepairJobs::note_offer(ValidatorId from, const SealCopies& copies) {
  if (!catch_up_.prefers_snapshot(copies)) return false;
  givers_.call_roll();
  if (givers_.is_worth_fetching(from, copies.snapshot_end))
    return catch_up_.note_offer(from, copies);
  // Once it has some seals, a snapshot needs the one after them, which may be hard to come by.
  if (!catch_up_.is_empty_after_recovery() || !givers_.awaits_answers()) return false;
  catch_up_.pass_over(from);
  return true;
}

void RepairJobs::take_snapshot_if_offered() {
  if (const auto peer = catch_up_.take_snapshot_offer()) events_.snapshot_wanted(*peer);
}

bool RepairJobs::awaits_seal(ledger::SealNumber number) const {
  return !awaited_seals_.empty() && awaited_seals_.front() == number;
}

// The last stays in the list, since this replica must not replay: its ledger lacks their keys.
void RepairJobs::repaired(ledger::SealNumber number) {
  if (!awaits_seal(number)) return;
  if (awaited_seals_.size() == 1) {
    return events_.fault({store::kDamaged, "recent seals were damaged, and are mended"});
  }
  awaited_seals_.pop_front();
  awaited_since_ = context_.now();
  seal_repair_.report(awaited_seals_.front());
}

// With no checkpoint it starts from before that seal, and can make it again from the log.
void RepairJobs::give_up_awaited_seal() {
  if (context_.now() - awaited_since_ < kHistoryPatience) return;
  context_.threads.archive.run(
      [&disk = context_.disk] { std::ignore = store::set_checkpoint_aside(disk); });
  events_.fault({store::kDamaged, "a recent seal is damaged, and a peer lacks it too"});
}

}  // namespace pledger::validator
