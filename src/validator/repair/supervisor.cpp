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
      shard_server_(context,
                    [this](store::SegmentIndex index, const store::Stripes& stripes) {
                      if (replica_) replica_->old_seals().suspect_shard(index, stripes);
                    }),
      chain_server_(context, stored_,
                    [this](const SealRange& range, Callback<std::vector<ledger::SealFiles>> done) {
                      if (!replica_ || range.first > replica_->head().coded.through)
                        return done({});
                      replica_->old_seals().reader()(range, std::move(done));
                    }),
      fork_watch_(context, stored_, std::bind_front(&Supervisor::halt, this)) {
  context.threads.loop.post([this] { open(); });
}

void Supervisor::receive(ValidatorId from, Message message) {
  if (const auto* copy = std::get_if<ChainCopy>(&message)) fork_watch_.receive(from, copy->chain);
  if (const auto* blocks = std::get_if<BlocksWanted>(&message)) {
    shard_server_.serve(from, *blocks);
  } else if (const auto* segments = std::get_if<SegmentsWanted>(&message)) {
    shard_server_.serve(from, *segments);
  } else if (const auto* chain = std::get_if<ChainWanted>(&message)) {
    chain_server_.serve(from, *chain);
  } else if (replica_) {
    replica_->receive(from, std::move(message));
  } else if (const auto* seals = std::get_if<SealsWanted>(&message)) {
    chain_server_.serve(from, *seals);
  } else if (remaking_) {
    remaking_->receive(from, std::move(message));
  } else if (snapshot_) {
    snapshot_->receive(from, std::move(message));
  } else if (doubt_) {
    doubt_->receive(from, message);
  }
}

Status Supervisor::status() const {
  if (replica_) return replica_->status();
  return {.id = context_.self(),
          .catching_up = snapshot_ || remaking_,
          .has_diverged = has_diverged_,
          .has_forked = fork_watch_.is_proven(),
          .problem = problem_};
}

// Passing through each thread that writes the disk waits out the work that is left there. The task
// runs on the replay thread.
void Supervisor::after_writes(Task task) const {
  const Threads& threads = context_.threads;
  threads.log.run([&threads, task = std::move(task)]() mutable {
    threads.seals.run([&threads, task = std::move(task)]() mutable {
      threads.archive.run(
          [&threads, task = std::move(task)]() mutable { threads.replay.run(std::move(task)); });
    });
  });
}

// From any thread. A halt may come in between.
void Supervisor::later(Task step) {
  context_.threads.loop.post([this, step = std::move(step)]() mutable {
    if (!has_diverged_) step();
  });
}

void Supervisor::open() {
  const store::Doubt doubt = doubt_ ? doubt_->doubt() : store::Doubt::all;
  const auto open_disk = [&context = context_, known = context_.validators(),
                          doubt]() -> Result<Storage> {
    context.wary_disk.set_doubt(doubt);
    return open_storage(context.disk, context.setup, known, context.verifier);
  };
  after_writes([this, open_disk] {
    later([this, storage = open_disk()]() mutable { opened(std::move(storage)); });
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
  stored_ = {storage->archive(), storage->certificates, storage->later_hashes};
  context_.transport.enter(*storage->epoch);
  context_.adopt(storage->epoch);
  context_.adopt(storage->validators);
  if (const auto fork = fork_watch_.recall(storage->rivals)) return halt(*fork);
  problem_.reset();
  storage->log_contents.continuity = std::exchange(continuity_, std::nullopt);
  Replica::Endings endings{
      .fault = [this](const Error& error) { later([this, error] { restart(error); }); },
      .snapshot_wanted =
          [this](ValidatorId peer) { later([this, peer] { fetch_snapshot(peer); }); },
      .remaking_wanted =
          [this](Remaking::Start start) {
            later([this, start = std::move(start)]() mutable { remake(std::move(start)); });
          }};
  replica_ = std::make_unique<Replica>(context_, std::move(*storage), feed_, shard_server_,
                                       std::move(endings));
  spdlog::info("recovering from seal {}", replica_->head().seal.number);
}

void Supervisor::close() {
  replica_.reset();
  snapshot_.reset();
  remaking_.reset();
  feed_.cut_off();
}

void Supervisor::fetch_snapshot(ValidatorId peer) {
  continuity_ = replica_->continuity();
  const ledger::SealNumber head = replica_->head().seal.number;
  close();
  after_writes([this, peer, head] {
    later([this, peer, head] {
      snapshot_ =
          std::make_unique<SnapshotFetch>(context_, peer, stored_, head, [this](Result<> fetched) {
            later([this, fetched = std::move(fetched)] { fetched_snapshot(fetched); });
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

void Supervisor::remake(Remaking::Start start) {
  continuity_ = replica_->continuity();
  close();
  after_writes([this, start = std::move(start)] {
    later([this, start] {
      remaking_ = std::make_unique<Remaking>(
          context_, start, shard_server_,
          [this](Result<> ended) { later([this, ended = std::move(ended)] { remade(ended); }); });
    });
  });
}

void Supervisor::remade(const Result<>& ended) {
  if (!ended) return restart(ended.error());
  close();
  open();
}

void Supervisor::restart(const Error& error) {
  if (error.code == kDiverged) return halt(error);
  if (replica_ && (error.code == store::kIoError || error.code == store::kDamaged)) {
    continuity_ = replica_->continuity();
  }
  close();
  // Starting again would only meet these again.
  if (error.code == ledger::kNeedsUpgrade || error.code == kNeedsRecoveryAct) {
    problem_ = error.message;
    return spdlog::error("halted: {}", error.message);
  }
  if (std::exchange(problem_, error.message) != error.message) {
    spdlog::error("{}; starting again from the disk", error.message);
  }
  context_.metrics.restarts.Increment();
  context_.threads.loop.after(kRestartDelay, [this] { later([this] { open(); }); });
}

void Supervisor::halt(const Error& error) {
  has_diverged_ = true;
  close();
  feed_.set_state(FeedServer::State::closed);
  fork_watch_.look_closely();
  problem_ =
      error.message + "; nothing is erased, and the runbook's \"Two histories\" has the steps";
  spdlog::error("halted: {}", *problem_);
}

}  // namespace pledger::validator
