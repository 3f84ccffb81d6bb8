#include "validator/replica.h"

#include <spdlog/spdlog.h>

#include "base/overloaded.h"

namespace pledger::validator {
namespace {

constexpr Duration kTickGap = 50ms;
constexpr Duration kHistoryPatience = 3s;

CatchUp::History history_of(const Storage& storage) {
  const order::Saved& saved = storage.log_contents.saved;
  return {saved.base.index, storage.archive()->last(), saved.hard_state.blank};
}

}  // namespace

Replica::Replica(Context& context, Storage storage, FeedServer& feed, ShardServer& shard_server,
                 Endings endings)
    : context_(context),
      feed_(feed),
      stored_(storage.ledger),
      awaited_seals_(stored_->damaged_recent_seals()),
      awaited_since_(context.now()),
      endings_(std::move(endings)),
      tick_due_(context.now()),
      cadence_(context),
      checks_(context),
      cosigning_(context, checks_),
      exchange_(context, bodies_, checks_, std::bind_front(&Replica::body_held, this)),
      replay_(context, storage.ledger, std::bind_front(&Replica::progressed, this)),
      cross_check_(context, head(), known_leader(),
                   std::bind_front(&Replica::release_cross_checked, this)),
      catch_up_(context,
                {head(), [this] { return replay_.overloaded() || ordering_.halt().has_value(); },
                 std::bind_front(&Replay::absorb, &replay_)},
                history_of(storage), known_leader()),
      ordering_(context, cadence_, bodies_, exchange_, replay_, storage.log,
                std::move(storage.log_contents), ordering_events()),
      proposer_(context, cadence_, bodies_, exchange_, ordering_),
      sealing_(context, ordering_, replay_,
               {.format = std::bind_front(&FormatSwitch::due, &format_switch_),
                .segment = std::bind_front(&OldSeals::due_record, &old_seals_),
                .update = std::bind_front(&Reconfiguration::due_update, &reconfiguration_)}),
      format_switch_(context, ordering_, head(),
                     std::bind_front(&Sealing::record_is_due, &sealing_)),
      clock_check_(context),
      signer_choice_(context),
      signing_(context, checks_, signer_choice_, known_leader()),
      courier_(context, cadence_, signer_choice_, bodies_, exchange_, known_leader()),
      spreading_(context, cadence_, signing_, exchange_, courier_, bodies_, ordering_, proposer_,
                 std::bind_front(&Intake::settle, &intake_)),
      held_results_(head(), cross_check_,
                    {.sealed =
                         [this](std::vector<SharedSealed> seals) {
                           precheck_.cross_checked(seals.back()->header.end);
                           feed_.publish(std::move(seals));
                         },
                     .judged = std::bind_front(&Spreading::judged, &spreading_)}),
      intake_(
          context,
          [this] {
            return Intake::Conditions{is_ready(), upkeep_.has_disk_space() && !checks_.is_behind(),
                                      head().seal.number};
          },
          std::bind_front(&Spreading::add, &spreading_)),
      confirmations_(context, ordering_, replay_, cross_check_),
      precheck_(context, replay_,
                {.confirm = std::bind_front(&Replica::confirm, this, protocol::Confirm{}),
                 .passed = std::bind_front(&Intake::submit, &intake_)}),
      upkeep_(context, storage.ledger, ordering_, std::bind_front(&Replica::fault, this)),
      old_seals_(context, cadence_, storage.ledger, ordering_, head(), shard_server,
                 {.is_ready = std::bind_front(&Replica::is_current, this),
                  .record_due = std::bind_front(&Sealing::record_is_due, &sealing_),
                  .seal_damaged = std::bind_front(&SealRepair::report, &repair_)}),
      fragment_sender_(context),
      seal_server_(context, old_seals_.reader(), fragment_sender_),
      snapshot_server_(context, storage.ledger, fragment_sender_),
      joiner_(context),
      repair_(context, storage.archive(), std::bind_front(&Replica::repaired, this)),
      agreement_(context, replay_, old_seals_.reader(), std::bind_front(&Replica::fault, this)),
      reconfiguration_(
          context, ordering_, head(),
          {.is_current = std::bind_front(&Replica::is_current, this),
           .holds_all_shards = [this] { return old_seals_.status().holds_all_shards; },
           .has_replayed_all_seals = std::bind_front(&Sealing::has_replayed_all_seals, &sealing_)},
          std::bind_front(&Sealing::record_is_due, &sealing_)),
      ticker_(context.threads.loop, [this] { tick(); }) {
  feed_.reset(storage.archive(), head().seal.number);
  if (!awaited_seals_.empty()) repair_.report(awaited_seals_.front());
  ticker_.ring_soon();
}

KnownLeader Replica::known_leader() const {
  return [this] { return ordering_.core().leader(); };
}

Ordering::Events Replica::ordering_events() {
  return {.before_output = std::bind_front(&Proposer::propose_if_due, &proposer_),
          .leader_changed =
              [this] {
                proposer_.leader_changed();
                sealing_.leader_changed();
                old_seals_.leader_changed();
                spreading_.leader_changed();
              },
          .committed = std::bind_front(&Proposer::committed, &proposer_),
          .read_confirmed = std::bind_front(&Confirmations::read_confirmed, &confirmations_),
          .seals_wanted = std::bind_front(&CatchUp::want, &catch_up_)};
}

void Replica::receive(ValidatorId from, Message message) {
  std::visit(
      Overloaded{
          [&](order::Message& inner) { ordering_.receive(from, std::move(inner)); },
          [&](CheckRequest& request) { cosigning_.receive(from, std::move(request)); },
          [&](CheckReply& reply) { signing_.receive(from, std::move(reply)); },
          [&](const CheckDeclined& declined) { signing_.receive(from, declined); },
          [&](const Ping& ping) { context_.send(from, Pong{ping.serial}); },
          [&](const Pong& pong) { signer_choice_.receive(from, pong); },
          [&](BodyCopy& copy) {
            const Bringer bringer{from, ordering_.core().leader() == from};
            if (wants_bodies()) exchange_.receive(bringer, std::move(copy));
          },
          [&](SignedBody& body) {
            if (wants_bodies()) courier_.receive(from, std::move(body));
          },
          [&](const BodiesWanted& wanted) { exchange_.serve(from, wanted); },
          [&](const Proposal& proposal) { proposer_.receive(from, proposal); },
          [&](const SealsWanted& wanted) { serve_seals(from, wanted); },
          [&](SealCopies& copies) { take_seals(from, std::move(copies)); },
          [&](const SealClaim& claim) { agreement_.receive(from, claim); },
          [&](const EmptySealWanted& wanted) { sealing_.receive(wanted); },
          [&](const HoldingWanted& wanted) { old_seals_.receive(from, wanted); },
          [&](const HoldingReport& report) { old_seals_.receive(from, report); },
          [&](SegmentCopies& copies) { old_seals_.receive(std::move(copies)); },
          [&](BlocksCopy& copy) { old_seals_.receive(from, std::move(copy)); },
          [&](const SnapshotWanted& wanted) { snapshot_server_.serve(from, wanted); },
          [&](const SpentWanted& wanted) { snapshot_server_.serve(from, wanted); },
          [&](const ChangeReport& report) { reconfiguration_.receive(from, report); },
          [&](const FormatReport& report) { format_switch_.receive(from, report); },
          [](const SetNews&) {},  // The node has taken it.
          // The supervisor answers the first two, and the others come too late for its snapshot.
          [](const BlocksWanted&) {},
          [](const SegmentsWanted&) {},
          [](const SnapshotCopy&) {},
          [](const SpentCopy&) {},
          [&](const Fragment& fragment) { join(from, fragment); },
          [&](const Mark& mark) { cross_check_.receive(from, mark); },
          [&](const MarkWanted& wanted) { cross_check_.receive(from, wanted); },
      },
      message);
}

void Replica::join(ValidatorId from, const Fragment& fragment) {
  catch_up_.hearing_from(from);
  if (auto whole = joiner_.add(from, fragment)) receive(from, std::move(*whole));
}

// A snapshot would fill the leader's link, which every commit crosses.
void Replica::serve_seals(ValidatorId from, const SealsWanted& wanted) {
  seal_server_.serve(from, wanted,
                     {.last = head().seal.number,
                      .whole_history = catch_up_.has_whole_history(),
                      .coded_through = head().coded.through,
                      .snapshot_end = ordering_.leads() ? 0 : stored_->snapshot_end()});
}

void Replica::take_seals(ValidatorId from, SealCopies copies) {
  if (copies.last == 0) return catch_up_.receive(from, std::move(copies));
  if (catch_up_.prefers_snapshot(copies)) {
    if (!std::exchange(has_ended_, true)) endings_.snapshot_wanted(from);
    return;
  }
  if (awaits_seal(copies.first) && copies.last < copies.first) return give_up_awaited_seal();
  repair_.awaits(copies) ? repair_.receive(std::move(copies))
                         : catch_up_.receive(from, std::move(copies));
}

bool Replica::awaits_seal(ledger::SealNumber number) const {
  return !awaited_seals_.empty() && awaited_seals_.front() == number;
}

// The last stays in the list, since this start must not vote: its ledger lacks their keys.
void Replica::repaired(ledger::SealNumber number) {
  if (!awaits_seal(number)) return;
  if (awaited_seals_.size() == 1) {
    return fault({store::kDamaged, "recent seals were damaged, and are mended"});
  }
  awaited_seals_.pop_front();
  awaited_since_ = context_.now();
  repair_.report(awaited_seals_.front());
}

// Peers may hold it only as entries, which cannot commit again without this validator's vote. With
// no checkpoint it starts from before that seal, and can then vote as a stranded validator does.
void Replica::give_up_awaited_seal() {
  if (context_.now() - awaited_since_ < kHistoryPatience) return;
  context_.threads.archive.run(
      [&disk = context_.disk] { std::ignore = store::NullifierStore::erase(disk); });
  fault({store::kDamaged, "a recent seal is damaged, and a peer lacks it too"});
}

void Replica::connection_closed(ValidatorId peer) {
  ordering_.tell().connection_closed(peer, context_.now());
}

void Replica::submit(Submission transaction, Respond respond) {
  // Intake then answers at once, and knows whether it has already taken this one.
  if (!is_ready()) return intake_.submit(std::move(transaction), std::move(respond));
  precheck_.check_transaction(std::move(transaction), std::move(respond));
}

void Replica::submit(ledger::Act act, Respond respond) {
  precheck_.check_act(std::move(act), std::move(respond));
}

void Replica::confirm(const protocol::Confirm& call, Respond respond) {
  if (!is_ready()) return respond({protocol::Answer::unavailable});
  if (call.wanted_seal == protocol::kConfirmWithRoom.wanted_seal && !upkeep_.has_disk_space()) {
    return respond({protocol::Answer::busy});
  }
  sealing_.want(call.wanted_seal);
  confirmations_.confirm(std::move(respond));
}

Status Replica::status() const {
  const HistoryStatus history = old_seals_.status();
  return {
      .id = context_.self(),
      .order = ordering_.core().status(context_.now()),
      .history = history,
      .serving = is_ready(),
      .ready = is_ready() && history.holds_all_shards &&
               std::ranges::binary_search(ordering_.core().membership().voters, context_.self()),
      .catching_up = catch_up_.is_behind(),
      .has_disk_space = upkeep_.has_disk_space(),
      .disk_free_bytes = upkeep_.disk_free_bytes(),
      .clock_error_ms = clock_check_.error_ms(),
      .seal = head().seal.number,
      .seal_hash = head().seal_hash,
      .position = head().end,
      .change = reconfiguration_.obstacle(),
      .format_awaits = format_switch_.awaited(),
      .problem = ordering_.halt()};
}

// The core trusts this node once its rejoin has committed, which is cross-checked a little later.
bool Replica::is_trusted() const {
  return !has_ended_ && commit_when_trusted_ && cross_check_.through() >= *commit_when_trusted_;
}

// A joiner takes no calls yet, and a leaver no more.
bool Replica::is_ready() const {
  return context_.phase_of(context_.self()) == ledger::Phase::voting && is_current();
}

bool Replica::is_current() const {
  return is_trusted() && ordering_.core().available(context_.now()) && !catch_up_.is_behind() &&
         !cross_check_.is_stuck() && !ordering_.halt();
}

// While it fetches seals, a new body would reach it in one of them before any entry named it.
bool Replica::wants_bodies() const {
  return !catch_up_.is_behind() || ordering_.leads() || ordering_.waits_for_bodies();
}

void Replica::body_held(const BodyId& id) {
  replay_.read_ahead(bodies_.records_of(id));
  ordering_.unblock();
  proposer_.offer(id);
}

void Replica::progressed(Result<Progress> progress) {
  if (!progress) return fault(progress.error());
  if (has_ended_) return;
  if (progress->absorbed) {
    spreading_.give_up();
    confirmations_.forget_ends();
  }
  context_.adopt(head().validators->set);
  old_seals_.progressed();
  sealing_.progressed(*progress);
  upkeep_.progressed(*progress);
  agreement_.progressed(*progress);
  catch_up_.progressed(*progress);
  if (!progress->seals.empty()) intake_.seal_reached();
  proposer_.progressed(*progress);
  cross_check_.progressed(*progress);
  held_results_.hold(std::move(*progress));
  release_cross_checked();
}

void Replica::release_cross_checked() {
  if (has_ended_) return;
  held_results_.release_cross_checked();
  confirmations_.answer_due();
  update_state();
}

void Replica::update_state() {
  const bool may_vote = catch_up_.has_whole_history() || catch_up_.is_stranded();
  if (may_vote && awaited_seals_.empty() && !ordering_.has_started()) ordering_.start();
  if (!commit_when_trusted_) {
    untrusted_at_ = context_.now();
    const order::Status order = ordering_.core().status(context_.now());
    if (order.standing == order::Standing::trusted) commit_when_trusted_ = order.commit;
  }
  if (commit_when_trusted_ && *commit_when_trusted_ <= head().applied) {
    cross_check_.want(*commit_when_trusted_);
  }
  FeedServer::State state = FeedServer::State::closed;
  if (is_trusted() && context_.phase_of(context_.self()) == ledger::Phase::voting)
    state = is_ready() ? FeedServer::State::live : FeedServer::State::cut_off;
  if (is_ready() && ordering_.leads()) state = FeedServer::State::leading;
  if (std::exchange(feed_state_, state) == state) return;
  feed_.set_state(state);
  spdlog::info("{} at seal {}", is_ready() ? "ready" : "not ready", head().seal.number);
}

// A stranded validator votes only so that the others can commit. Until it has its seals it can
// replay nothing, so its log would grow without bound, and as leader it would close no seal.
void Replica::withdraw_if_history_is_late() {
  if (catch_up_.has_whole_history() || context_.now() - untrusted_at_ < kHistoryPatience) return;
  fault({"stranded", "the seals that the log follows are still missing"});
}

void Replica::fault(const Error& error) {
  if (!std::exchange(has_ended_, true)) endings_.fault(error);
}

void Replica::tick() {
  const Instant now = context_.now();
  const Duration lag = now - std::exchange(tick_due_, now + kTickGap);
  context_.metrics.observe(Stage::loop_lag, lag);
  ordering_.tell().timer_was_late(lag);
  context_.metrics.body_bytes.Set(bodies_.bytes());
  ticker_.ring_by(tick_due_);
  catch_up_.tick();
  update_state();
  withdraw_if_history_is_late();
  cadence_.tick(head().end);
  clock_check_.tick(ordering_.core().majority_time_ms(now));
  signer_choice_.tick();
  intake_.tick();
  spreading_.tick();
  confirmations_.answer_due();
  upkeep_.tick();
  old_seals_.tick();
  repair_.tick();
  agreement_.tick();
  reconfiguration_.tick();
  format_switch_.tick();
}

}  // namespace pledger::validator
