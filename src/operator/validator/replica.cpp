#include "validator/replica.h"

#include <spdlog/spdlog.h>

namespace pledger::validator {
namespace {

constexpr Duration kTickGap = 50ms;

CatchUp::History history_of(const Storage& storage, const order::Status& log) {
  return {log.base,
          storage.archive()->last(),
          log.standing == order::Standing::blank,
          {storage.archive(), storage.certificates, storage.later_hashes}};
}

}  // namespace

Replica::Replica(Context& context, Voter& voter, Storage storage, FeedServer& feed,
                 ShardServer& shard_server, SnapshotGivers& givers, Endings endings)
    : context_(context),
      voter_(voter),
      feed_(feed),
      endings_(std::move(endings)),
      batches_(context, voter.bodies(), [&voter] { return voter.ordering().core().leader(); }),
      commits_(context, storage, voter.ordering(), batches_, commit_events()),
      intake_(context, batches_, commits_, std::bind_front(&Replica::is_ready, this),
              std::bind_front(&Replica::confirm, this, protocol::Confirm{})),
      old_seals_(context, storage.ledger, commits_.ordering, head(), shard_server,
                 storage.only_whole,
                 {.is_ready = std::bind_front(&Replica::is_current, this),
                  .record_due = std::bind_front(&Sealing::record_is_due, &commits_.sealing),
                  .seal_damaged = std::bind_front(&RepairJobs::seal_damaged, &repairs_)}),
      repairs_(context, storage, history_of(storage, voter.ordering().core().status(context.now())),
               commits_, givers, old_seals_.reader(),
               {.fault = std::bind_front(&Replica::fault, this),
                .snapshot_wanted =
                    [this](ValidatorId from) {
                      if (!std::exchange(has_ended_, true)) endings_.snapshot_wanted(from);
                    },
                .remaking_wanted =
                    [this](Remaking::Start start) {
                      if (!std::exchange(has_ended_, true))
                        endings_.remaking_wanted(std::move(start));
                    }}),
      reconfiguration_(
          context, commits_.ordering, head(),
          {.is_current = std::bind_front(&Replica::is_current, this),
           .holds_all_shards = [this] { return old_seals_.status().holds_all_shards; },
           .has_replayed_all_seals =
               std::bind_front(&Sealing::has_replayed_all_seals, &commits_.sealing),
           .awaits_handover = std::bind_front(&Certifier::awaits_handover, &commits_.certifier),
           .has_disk_space = std::bind_front(&Upkeep::has_disk_space, &commits_.upkeep),
           .unlinked_at = std::bind_front(&order::LinkWatch::unlinked_at, &voter.links())},
          std::bind_front(&Sealing::record_is_due, &commits_.sealing)),
      ticker_(context.threads.loop, [this] { tick(); }) {
  const ledger::Ledger& ledger = storage.ledger->ledger();  // Replay has not begun to use it.
  feed_.reset(
      storage.archive(), storage.certificates,
      {head().seal.number, head().seal_hash, head().seal.outlines, ledger.sealed_frontier()});
  voter.set_listener(Voter::Listener{
      .body_held =
          [this](const BodyId& id) { commits_.body_held(id, batches_.bodies.records_of(id)); },
      .is_behind = [this] { return repairs_.catch_up().is_behind(); }});
  ticker_.ring_soon();
}

CommitJobs::Events Replica::commit_events() {
  return {.progressed = std::bind_front(&Replica::progressed, this),
          .cross_checked = std::bind_front(&Replica::release_cross_checked, this),
          .released = {.sealed = std::bind_front(&Precheck::cross_checked, &intake_.precheck),
                       .judged = std::bind_front(&Spreading::judged, &intake_.spreading)},
          .certified =
              [this](const ledger::Certificate& certificate, std::vector<SharedSealed> seals) {
                feed_.publish(certificate, std::move(seals));
                if (!has_ended_) update_feed_state();
              },
          .leader_changed =
              [this] {
                old_seals_.leader_changed();
                intake_.spreading.leader_changed();
              },
          .read_confirmed = std::bind_front(&Confirmations::read_confirmed, &intake_.confirmations),
          .seals_wanted = [this](order::Index index) { repairs_.catch_up().want(index); },
          .due_segment = std::bind_front(&OldSeals::due_record, &old_seals_),
          .due_update = std::bind_front(&Reconfiguration::due_update, &reconfiguration_),
          .is_call_off_due = std::bind_front(&Reconfiguration::is_call_off_due, &reconfiguration_),
          .fault = std::bind_front(&Replica::fault, this)};
}

void Replica::submit(Submission transaction, Respond respond) {
  // Intake then answers at once, and knows whether it has already taken this one.
  if (!is_ready()) return intake_.intake.submit(std::move(transaction), std::move(respond));
  intake_.precheck.check_transaction(std::move(transaction), std::move(respond));
}

void Replica::submit(ledger::Act act, Respond respond) {
  intake_.precheck.check_act(std::move(act), std::move(respond));
}

void Replica::confirm(const protocol::Confirm& call, Respond respond) {
  if (!is_ready()) return respond({protocol::Answer::unavailable});
  if (call.wanted_seal == protocol::kConfirmWithRoom.wanted_seal &&
      !commits_.upkeep.has_disk_space()) {
    return respond({protocol::Answer::busy});
  }
  commits_.sealing.want(call.wanted_seal);
  intake_.confirmations.confirm(std::move(respond));
}

Status Replica::status() const {
  const HistoryStatus history = old_seals_.status();
  order::Status order = voter_.links().status(context_.now());
  // Its core has heard nothing since the halt.
  if (commits_.bad_proofs.is_proven()) {
    order.role = order::Role::follower;
    order.leader.reset();
    order.in_quorum = false;
  }
  return {.id = context_.self(),
          .order = order,
          .no_link_to = voter_.links().unlinked(),
          .history = history,
          .serving = is_ready(),
          .ready = is_ready() && history.holds_all_shards && !order.is_stuck &&
                   commits_.upkeep.has_disk_space() &&
                   std::ranges::binary_search(commits_.ordering.core().membership().voters,
                                              context_.self()),
          .catching_up = repairs_.catch_up().is_behind(),
          .lacks_vouchers = repairs_.lacks_vouchers(),
          .has_disk_space = commits_.upkeep.has_disk_space(),
          .disk_free_bytes = commits_.upkeep.disk_free_bytes(),
          .checks_syncs = context_.disk.checks_syncs(),
          .clock_error_ms = commits_.clock_check.error_ms(),
          .seal = head().seal.number,
          .seal_hash = head().seal_hash,
          .certified = commits_.certifier.certified(),
          .has_bad_proof = commits_.bad_proofs.problem().has_value(),
          .position = head().end,
          .change = reconfiguration_.obstacle(),
          .format_awaits = commits_.format_switch.awaited(),
          .problem = commits_.problem(context_.now()),
          .old_disks = head().validators->old_disks,
          .growth_limit = head().validators->growth_limit};
}

// The core trusts this node once its rejoin has committed, which is cross-checked a little later.
bool Replica::is_trusted() const {
  return !has_ended_ && commit_when_trusted_ &&
         commits_.cross_check.through() >= *commit_when_trusted_;
}

// A joiner takes no calls yet, and a leaver no more.
bool Replica::is_ready() const {
  return context_.phase_of(context_.self()) == ledger::Phase::voting && is_current();
}

bool Replica::is_current() const {
  return is_trusted() && commits_.ordering.core().available(context_.now()) &&
         !repairs_.catch_up().is_behind() && !commits_.cross_check.is_stuck() &&
         !commits_.certifier.is_stuck() && !commits_.bad_proofs.problem() &&
         !commits_.ordering.halt();
}

void Replica::progressed(Result<Progress> progress) {
  if (!progress) return fault(progress.error());
  if (has_ended_) return;
  context_.adopt(head().validators->set);
  if (!progress->seals.empty()) feed_.cache(progress->seals, head().coded.through);
  old_seals_.progressed();
  repairs_.progressed(*progress);
  // Before any answer is released, since a fetched seal voids some of those that wait.
  intake_.progressed(*progress);
  commits_.progressed(std::move(*progress));
  release_cross_checked();
}

void Replica::release_cross_checked() {
  if (has_ended_) return;
  commits_.held_results.release_cross_checked();
  intake_.confirmations.answer_due();
  update_state();
}

void Replica::update_state() {
  if (!repairs_.catch_up().may_lack_filler())
    commits_.ordering.set_silent(commits_.bad_proofs.is_proven());
  if (repairs_.may_replay()) commits_.attachment.start_replay();
  if (!commit_when_trusted_) {
    const order::Status order = commits_.ordering.core().status(context_.now());
    if (order.standing == order::Standing::trusted) commit_when_trusted_ = order.commit;
  }
  if (commit_when_trusted_ && *commit_when_trusted_ <= head().applied) {
    commits_.cross_check.want(*commit_when_trusted_);
  }
  update_feed_state();
}

void Replica::update_feed_state() {
  feed_.set_updates(head().validators->set->version());
  FeedServer::State state = FeedServer::State::closed;
  if (commits_.certifier.certified() > 0 &&
      context_.phase_of(context_.self()) == ledger::Phase::voting)
    state = is_ready() ? FeedServer::State::live : FeedServer::State::cut_off;
  if (is_ready() && commits_.ordering.leads()) state = FeedServer::State::leading;
  if (std::exchange(feed_state_, state) == state) return;
  feed_.set_state(state);
  spdlog::info("{} at seal {}", is_ready() ? "ready" : "not ready", head().seal.number);
}

void Replica::fault(const Error& error) {
  if (!std::exchange(has_ended_, true)) endings_.fault(error);
}

void Replica::tick() {
  const Instant now = context_.now();
  ticker_.ring_by(now + kTickGap);
  // A certified seal proves its date, even when too few voters are left to confirm it. It also
  // brings the records of a body that will not come.
  const EntryGate& gate = commits_.ordering.gate();
  if (gate.refuses_a_date() || gate.has_long_lacked_a_body())
    repairs_.catch_up().want(commits_.ordering.core().last().index + 1);
  repairs_.tick();
  update_state();
  for (const auto& [peer, ping] : context_.distances.tick(context_.reachable_peers(), is_ready()))
    context_.send(peer, ping);
  feed_.set_time_abroad(time_spent_abroad(context_));
  batches_.cadence.tick(head().end);
  intake_.tick();
  commits_.certifier.set_has_readers(feed_.has_readers());
  commits_.tick(now);
  old_seals_.tick();
  const HistoryStatus history = old_seals_.status();
  if (is_current() && history.holds_all_shards && history.segments_gone == 0)
    repairs_.spent_auditor().tick();
  reconfiguration_.tick();
}

}  // namespace pledger::validator
