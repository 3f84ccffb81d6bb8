#include "validator/repair/supervisor.h"

#include <spdlog/spdlog.h>

#include "ledger/system_fields.h"

namespace pledger::validator {
namespace {

constexpr Duration kRestartDelay = 500ms;
// With too few peers to be heard, only this long a fault gives up what the disk can make again.
constexpr Duration kLongestDoubt = 120s;

}  // namespace

Supervisor::Supervisor(Context& context, FeedServer& feed)
    : context_(context),
      feed_(feed),
      shard_server_(context, [this](store::SegmentIndex index, const store::Stripes& stripes) {
        if (replica_) replica_->old_seals().suspect_shard(index, stripes);
      }) {
  context.threads.loop.post([this] { open(); });
}

void Supervisor::receive(ValidatorId from, Message message) {
  if (const auto* blocks = std::get_if<BlocksWanted>(&message)) {
    shard_server_.serve(from, *blocks);
  } else if (const auto* segments = std::get_if<SegmentsWanted>(&message)) {
    shard_server_.serve(from, *segments);
  } else if (replica_) {
    replica_->receive(from, std::move(message));
  } else if (const auto* seals = std::get_if<SealsWanted>(&message)) {
    // After many disks were lost, half of the peers that it asks may be fetching snapshots.
    context_.send(from, SealCopies{.first = seals->first});
  } else if (snapshot_) {
    snapshot_->receive(from, std::move(message));
  } else if (const auto* sent = std::get_if<order::Message>(&message); sent != nullptr && watch_) {
    watch_->hear(from, *sent, context_.now());
  } else if (const auto* lead = std::get_if<LeadMessage>(&message); lead != nullptr && watch_) {
    // A ledger that lacks a committed update can mend nobody.
    if (lead->held >= context_.validators()->version()) {
      watch_->hear(from, lead->message, context_.now());
    }
  }
}

Status Supervisor::status() const {
  if (replica_) return replica_->status();
  return {.id = context_.self(), .catching_up = snapshot_ != nullptr, .problem = problem_};
}

// Passing through each thread that writes the disk waits out the work that is left there. The task
// runs on the replay thread.
void Supervisor::after_writes(Task task) const {
  const Threads& threads = context_.threads;
  threads.log.run([&threads, task = std::move(task)]() mutable {
    threads.archive.run(
        [&threads, task = std::move(task)]() mutable { threads.replay.run(std::move(task)); });
  });
}

store::Doubt Supervisor::doubt() const {
  const Instant now = context_.now();
  if (!watch_) return store::Doubt::all;
  const ledger::ValidatorIds& voters = context_.validators()->voters();
  if (watch_->others_can_mend({voters.begin(), voters.end()}, now)) return store::Doubt::none;
  return now - watch_->silent_since() < kLongestDoubt ? store::Doubt::all : store::Doubt::promises;
}

void Supervisor::open() {
  const auto open_disk = [&context = context_, erase = must_erase_,
                          doubt = doubt()]() -> Result<Storage> {
    context.wary_disk.set_doubt(doubt);
    if (erase) PLEDGER_TRY(erase_storage(context.disk, context.rules.ledger()));
    return open_storage(context.disk, context.setup, context.verifier);
  };
  after_writes([this, open_disk] {
    context_.threads.loop.post(
        [this, storage = open_disk()]() mutable { opened(std::move(storage)); });
  });
}

void Supervisor::opened(Result<Storage> storage) {
  // While it runs, what cannot be read is only fetched again, or left to the next opening.
  context_.wary_disk.set_doubt(store::Doubt::none);
  if (!storage) {
    if (!watch_ && storage.error().code == store::kUnreadable) watch_.emplace(context_.now());
    return restart(storage.error());
  }
  watch_.reset();
  PLEDGER_CHECK(!replica_ && !snapshot_);  // Only one of them writes the disk at a time.
  must_erase_ = false;
  problem_.reset();
  storage->log_contents.continuity = std::exchange(continuity_, std::nullopt);
  Loop& loop = context_.threads.loop;
  Replica::Endings endings{
      .fault = [this, &loop](const Error& error) { loop.post([this, error] { restart(error); }); },
      .snapshot_wanted =
          [this, &loop](ValidatorId peer) { loop.post([this, peer] { fetch_snapshot(peer); }); }};
  replica_ = std::make_unique<Replica>(context_, std::move(*storage), feed_, shard_server_,
                                       std::move(endings));
  spdlog::info("recovering from seal {}", replica_->head().seal.number);
}

void Supervisor::close() {
  replica_.reset();
  snapshot_.reset();
  feed_.reset(nullptr, 0);
}

void Supervisor::fetch_snapshot(ValidatorId peer) {
  continuity_ = replica_->continuity();
  close();
  Loop& loop = context_.threads.loop;
  after_writes([this, &loop, peer] {
    loop.post([this, &loop, peer] {
      snapshot_ = std::make_unique<SnapshotFetch>(context_, peer, [this, &loop](Result<> fetched) {
        loop.post([this, fetched = std::move(fetched)] { fetched_snapshot(fetched); });
      });
    });
  });
}

void Supervisor::fetched_snapshot(const Result<>& fetched) {
  if (!fetched) return restart(fetched.error());
  context_.metrics.snapshots_fetched.Increment();
  close();
  open();
}

void Supervisor::restart(const Error& error) {
  if (replica_ && (error.code == store::kIoError || error.code == store::kDamaged ||
                   error.code == kMissedChange)) {
    continuity_ = replica_->continuity();
  }
  close();
  if (error.code == ledger::kNeedsUpgrade) {  // Starting again would only meet it again.
    problem_ = error.message;
    return spdlog::error("halted: {}", error.message);
  }
  must_erase_ |= error.code == kDiverged;
  if (std::exchange(problem_, error.message) != error.message) {
    spdlog::error("{}; {}", error.message,
                  must_erase_ ? "erasing this copy of the ledger to fetch it from peers"
                              : "starting again from the disk");
  }
  context_.metrics.restarts.Increment();
  context_.threads.loop.after(kRestartDelay, [this] { open(); });
}

}  // namespace pledger::validator
