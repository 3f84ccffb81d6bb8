#include "validator/repair/supervisor.h"

#include <spdlog/spdlog.h>

#include "ledger/system_fields.h"

namespace pledger::validator {
namespace {

constexpr Duration kRestartDelay = 500ms;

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
  } else if (remaking_) {
    remaking_->receive(from, std::move(message));
  } else if (const auto* seals = std::get_if<SealsWanted>(&message)) {
    // After many disks were lost, half of the peers that it asks may be fetching snapshots.
    context_.send(from, SealCopies{.first = seals->first});
  } else if (snapshot_) {
    snapshot_->receive(from, std::move(message));
  } else if (doubt_) {
    doubt_->receive(from, message);
  }
}

Status Supervisor::status() const {
  if (replica_) return replica_->status();
  return {.id = context_.self(), .catching_up = snapshot_ || remaking_, .problem = problem_};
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

void Supervisor::open() {
  const store::Doubt doubt = doubt_ ? doubt_->doubt() : store::Doubt::all;
  const auto open_disk = [&context = context_, erase = must_erase_, doubt]() -> Result<Storage> {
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
    if (!doubt_ && storage.error().code == store::kUnreadable) doubt_.emplace(context_);
    return restart(storage.error());
  }
  // A replica that must mend recent seals never votes, so the next opening need not wait again.
  if (storage->ledger->damaged_recent_seals().empty()) doubt_.reset();
  // Only one of them writes the disk at a time.
  PLEDGER_CHECK(!replica_ && !snapshot_ && !remaking_);
  if (std::exchange(must_erase_, false)) differing_.clear();
  problem_.reset();
  storage->log_contents.continuity = std::exchange(continuity_, std::nullopt);
  Loop& loop = context_.threads.loop;
  Replica::Endings endings{
      .fault = [this, &loop](const Error& error) { loop.post([this, error] { restart(error); }); },
      .snapshot_wanted =
          [this, &loop](ValidatorId peer) { loop.post([this, peer] { fetch_snapshot(peer); }); },
      .remaking_wanted =
          [this, &loop](Remaking::Start start) {
            loop.post([this, start = std::move(start)]() mutable { remake(std::move(start)); });
          }};
  replica_ = std::make_unique<Replica>(context_, std::move(*storage), feed_, shard_server_,
                                       std::move(endings));
  spdlog::info("recovering from seal {}", replica_->head().seal.number);
}

void Supervisor::close() {
  replica_.reset();
  snapshot_.reset();
  remaking_.reset();
  feed_.reset(nullptr, 0);
}

void Supervisor::fetch_snapshot(ValidatorId peer) {
  continuity_ = replica_->continuity();
  close();
  Loop& loop = context_.threads.loop;
  after_writes([this, &loop, peer] {
    loop.post([this, &loop, peer] {
      snapshot_ = std::make_unique<SnapshotFetch>(
          context_, peer, differing_, [this, &loop](Result<> fetched) {
            loop.post([this, fetched = std::move(fetched)] { fetched_snapshot(fetched); });
          });
    });
  });
}

void Supervisor::fetched_snapshot(const Result<>& fetched) {
  if (!fetched) return restart(fetched.error());
  differing_.clear();
  context_.metrics.snapshots_fetched.Increment();
  close();
  open();
}

void Supervisor::remake(Remaking::Start start) {
  continuity_ = replica_->continuity();
  close();
  Loop& loop = context_.threads.loop;
  after_writes([this, &loop, start = std::move(start)] {
    loop.post([this, &loop, start] {
      remaking_ =
          std::make_unique<Remaking>(context_, start, shard_server_, [this, &loop](Result<> ended) {
            loop.post([this, ended = std::move(ended)] { remade(ended); });
          });
    });
  });
}

void Supervisor::remade(const Result<>& ended) {
  if (!ended) return restart(ended.error());
  close();
  open();
}

void Supervisor::restart(const Error& error) {
  if (replica_ && (error.code == store::kIoError || error.code == store::kDamaged)) {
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
