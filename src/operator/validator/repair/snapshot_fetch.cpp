#include "validator/repair/snapshot_fetch.h"

#include <spdlog/spdlog.h>

namespace pledger::validator {
namespace {

constexpr Duration kTickGap = 50ms;
// It doubles. A peer passes over an ask while anything else for this validator waits to leave.
constexpr Duration kFirstAskGap = 50ms;
constexpr Duration kLeastPatienceForSnapshot = 3s;
// Fragments show a slow link at work, but a liar could send them for ever.
constexpr Duration kLongestWithOnlyFragments = 3min;

}  // namespace

SnapshotFetch::SnapshotFetch(Context& context, ValidatorId peer, StoredChain stored,
                             ledger::SealNumber head, Callback<Result<>> done)
    : context_(context),
      peer_(peer),
      stored_(std::move(stored)),
      head_(head),
      done_(std::move(done)),
      started_at_(context.now()),
      progressed_at_(started_at_),
      checked_at_(started_at_),
      ask_gap_(kFirstAskGap),
      joiner_(context),
      body_refusal_(context),
      ticker_(context.threads.loop, [this] { tick(); }) {
  ticker_.ring_soon();
}

void SnapshotFetch::receive(ValidatorId from, Message message) {
  if (const auto* fragment = std::get_if<Fragment>(&message)) {
    progressed_at_ = context_.now();
    if (seals_) seals_->catch_up().hearing();
    if (from == peer_) ask_at_ = std::max(ask_at_, progressed_at_ + ask_gap_);
    if (spent_) spent_->hearing();
    if (auto whole = joiner_.add(from, *fragment)) receive(from, std::move(*whole));
  } else if (const auto* copy = std::get_if<SnapshotCopy>(&message)) {
    if (from == peer_ && !seals_) start(copy->snapshot);
  } else if (auto* copies = std::get_if<SealCopies>(&message)) {
    if (spent_ && !copies->seals.empty()) spent_->hearing();
    if (seals_) seals_->catch_up().receive(from, std::move(*copies));
  } else if (const auto* chain = std::get_if<ChainCopy>(&message)) {
    if (seals_) seals_->catch_up().receive(from, *chain);
  } else if (auto* spent = std::get_if<SpentCopy>(&message)) {
    progressed_at_ = context_.now();  // It may have overtaken others, and so wait to be taken.
    if (spent_) spent_->receive(from, std::move(*spent));
  } else if (const auto* sum = std::get_if<SpentSum>(&message)) {
    if (check_ && !check_->has_passed()) check_->receive(from, *sum);
  }
}

void SnapshotFetch::start(const ledger::Snapshot& snapshot) {
  const ledger::Checkpoint& checkpoint = snapshot.checkpoint;
  if (hash_of(checkpoint) != snapshot.coded.snapshot) {
    return end(fail("malformed", "the snapshot does not match its hash"));
  }
  if (checkpoint.header.number <= head_) return end(fail("malformed", "the snapshot is too old"));
  spdlog::info("fetching the snapshot of seal {}, with {} nullifiers, from validator {}",
               checkpoint.header.number, checkpoint.spent.count, peer_);
  progressed_at_ = context_.now();
  checkpoint_ = checkpoint;
  seals_.emplace(context_, snapshot, stored_, std::bind_front(&SnapshotFetch::progressed, this));
}

void SnapshotFetch::progressed(const Result<>& step) {
  if (!step) return end(step);
  progressed_at_ = checked_at_ = context_.now();
  if (!done_ || !seals_->is_proven()) return;
  if (!spent_) {
    spent_.emplace(context_, peer_, checkpoint_, std::bind_front(&SnapshotFetch::progressed, this));
  }
  if (awaits_disk_ || !spent_->has_all()) return;
  if (!check_) {
    awaits_disk_ = true;
    spent_->add_up(std::bind_front(&SnapshotFetch::check, this));
  } else if (check_->has_passed() && seals_->has_all()) {
    awaits_disk_ = true;
    spent_->finish(store::StoredLedger::state_of(context_.rules.ledger(), checkpoint_),
                   std::bind_front(&SnapshotFetch::end, this));
  }
}

void SnapshotFetch::check(const Result<SpentSum>& own) {
  awaits_disk_ = false;
  progressed(own.map([this](const SpentSum& sum) {
    check_.emplace(context_, peer_, sum, std::bind_front(&SnapshotFetch::progressed, this));
  }));
}

void SnapshotFetch::end(Result<> result) {
  if (done_) std::exchange(done_, nullptr)(std::move(result));
}

// Another peer's nullifiers lie in another order, so changing peers means starting again. The more
// is done, the longer this one is worth waiting for.
void SnapshotFetch::tick() {
  const Instant now = context_.now();
  ticker_.ring_by(now + kTickGap);
  progressed_at_ = std::min(progressed_at_, checked_at_ + kLongestWithOnlyFragments);
  if (!awaits_disk_ &&
      now - progressed_at_ > kLeastPatienceForSnapshot + (progressed_at_ - started_at_) / 4) {
    return end(fail("no_snapshot", "the snapshot has stopped coming"));
  }
  body_refusal_.renew();
  if (check_ && !check_->has_passed()) check_->tick();
  if (seals_) return seals_->catch_up().tick();
  if (now < ask_at_) return;
  ask_at_ = now + std::exchange(ask_gap_, 2 * ask_gap_);
  context_.send(peer_, SnapshotWanted{});
}

}  // namespace pledger::validator
