#include "validator/supervisor.h"

#include <spdlog/spdlog.h>

#include "ledger/system_fields.h"
#include "store/checked_file.h"
#include "store/kept_checkpoints.h"

namespace pledger::validator {
namespace {

constexpr Duration kRestartDelay = 500ms;

const Error kAdmissionLost{"admission_lost",
                           "a recovery has left out the admission of this validator; stop it, and "
                           "keep its disk, which may hold what the recovery lost"};

// One that has yet to reach the seals of a recovery may be needed for the epoch's first quorum, in
// which a new disk would not count. A blank one must not install the act, which vouches for a disk.
const char* cure_for_other_history(const ledger::ValidatorSet& set, const StoredChain& stored,
                                   bool is_blank) {
  const ledger::SignedUpdate* link = set.last_recovery();
  if (link != nullptr && !is_blank &&
      stored.archive->last() < link->recovery->terms.certificate.seal.number) {
    return "the recovery act leaves out seals of this validator; tell the banks, stop it, and run "
           "`pledger recovery install` again with --accept-loss";
  }
  return "the runbook's \"Two histories\" has the steps";
}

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
  if (doubt_ && !replica_) doubt_->receive(from, message);
  if (voter_ && voter_->take(from, message)) return;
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
  }
}

void Supervisor::connection_closed(ValidatorId peer) {
  if (voter_) voter_->connection_closed(peer);
}

Status Supervisor::status() const {
  if (replica_) return replica_->status();
  const bool votes = voter_ && !voter_->ordering().is_silent();
  return {.id = context_.self(),
          .order = votes ? voter_->links().status(context_.now()) : order::Status{},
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

// A volume that has failed may come back as it was some time ago.
void Supervisor::check_log_and_open() {
  if (!voter_) return open();
  context_.threads.log.run([this, log = log_] {
    context_.wary_disk.set_doubt(store::Doubt::all);
    later([this, whole = log->check_end()] {
      if (!whole && store::is_lost(whole.error()))
        return restart({kLogMustClose, whole.error().message});
      open();
    });
  });
}

void Supervisor::open() {
  if (!context_.setup.is_known_to(*context_.validators())) return restart(kAdmissionLost);
  const store::Doubt doubt = doubt_ ? doubt_->doubt() : store::Doubt::all;
  if (!context_.is_in_epoch()) close_log_too();  // A recovery begins a new one.
  const auto open_disk = [&context = context_, known = context_.validators(), doubt,
                          has_log = voter_ != nullptr]() -> Result<Storage> {
    context.wary_disk.set_doubt(doubt);
    if (has_log) return reopen_ledger(context.disk, context.setup, context.verifier);
    return open_storage(context.disk, context.setup, known, context.verifier);
  };
  after_writes([this, open_disk] {
    later([this, storage = open_disk()]() mutable { opened(std::move(storage)); });
  });
}

void Supervisor::opened(Result<Storage> storage) {
  if (!context_.setup.is_known_to(*context_.validators())) return restart(kAdmissionLost);
  // While it runs, what cannot be read is only fetched again, or left to the next opening.
  context_.wary_disk.set_doubt(store::Doubt::none);
  if (!storage) {
    if (storage.error().code == store::kUnreadable) {
      if (!doubt_) doubt_.emplace(context_);
      // Or peers with the same fault would count on this one, and give their files up.
      if (voter_) voter_->ordering().set_silent(true);
    }
    return restart(storage.error());
  }
  // A replica that must mend recent seals never replays, so the next opening need not wait again.
  if (storage->ledger->damaged_recent_seals().empty()) doubt_.reset();
  // Only one of them writes the disk at a time.
  PLEDGER_CHECK(!replica_ && !snapshot_ && !remaking_);
  stored_ = {storage->archive(), storage->certificates, storage->later_hashes};
  if (!voter_) {
    was_blank_ = storage->log_contents.saved.hard_state.blank;
    context_.enter(storage->epoch);
  }
  context_.adopt(storage->validators);
  context_.survivors = storage->survivors;
  if (const auto fork = fork_watch_.recall(storage->rivals)) return halt(*fork);
  problem_.reset();
  if (!voter_) {
    log_ = storage->log;
    voter_ = std::make_unique<Voter>(context_, *storage);
  }
  Replica::Endings endings{
      .fault = [this](const Error& error) { later([this, error] { restart(error); }); },
      .snapshot_wanted =
          [this](ValidatorId peer) { later([this, peer] { fetch_snapshot(peer); }); },
      .remaking_wanted =
          [this](Remaking::Start start) {
            later([this, start = std::move(start)]() mutable { remake(std::move(start)); });
          }};
  replica_ = std::make_unique<Replica>(context_, *voter_, std::move(*storage), feed_, shard_server_,
                                       givers_, std::move(endings));
  spdlog::info("recovering from seal {}", replica_->head().seal.number);
}

void Supervisor::close() {
  replica_.reset();
  snapshot_.reset();
  remaking_.reset();
  feed_.cut_off();
}

void Supervisor::close_log_too() {
  close();
  voter_.reset();
  log_.reset();
}

void Supervisor::fetch_snapshot(ValidatorId peer) {
  const ledger::SealNumber head = replica_->head().seal.number;
  close();
  after_writes([this, peer, head] {
    later([this, peer, head] {
      StoredChain chain = stored_;
      if (const auto kept = givers_.vouched_kept_seal(); kept && kept->number > head)
        chain.later_hashes.try_emplace(kept->number, kept->hash);
      snapshot_ = std::make_unique<SnapshotFetch>(
          context_, peer, std::move(chain), head,
          [this, peer, began = context_.now()](const Result<>& fetched) {
            later([=, this] { fetched_snapshot(peer, began, fetched); });
          });
    });
  });
}

void Supervisor::fetched_snapshot(ValidatorId peer, Instant began, const Result<>& fetched) {
  if (!fetched) {
    givers_.failed(peer, context_.now() - began);
    return restart(fetched.error());
  }
  context_.metrics.snapshots_fetched.Increment();
  close();
  open();
}

void Supervisor::remake(Remaking::Start start) {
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
  error.code == kLogMustClose || !context_.is_in_epoch() ? close_log_too() : close();
  if (error.code == kFalseNullifiers) {
    // If this fails, the check is still due, and finds them again.
    after_writes([&disk = context_.disk] { std::ignore = store::remove_checkpoints(disk); });
  }
  // Starting again would only meet these again.
  if (error.code == ledger::kNeedsUpgrade || error.code == kNeedsRecoveryAct ||
      error.code == kAdmissionLost.code) {
    close_log_too();
    problem_ = error.message;
    return spdlog::error("halted: {}", error.message);
  }
  if (std::exchange(problem_, error.message) != error.message) {
    spdlog::error("{}; starting again from the disk", error.message);
  }
  context_.metrics.restarts.Increment();
  context_.threads.loop.after(kRestartDelay, [this] { later([this] { check_log_and_open(); }); });
}

void Supervisor::halt(const Error& error) {
  has_diverged_ = true;
  close_log_too();
  feed_.set_state(FeedServer::State::closed);
  fork_watch_.look_closely();
  problem_ = fmt::format("{}; nothing is erased, and {}", error.message,
                         cure_for_other_history(*context_.validators(), stored_, was_blank_));
  spdlog::error("halted: {}", *problem_);
}

}  // namespace pledger::validator
