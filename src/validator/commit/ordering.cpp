#include "validator/commit/ordering.h"

#include <spdlog/spdlog.h>

#include "base/overloaded.h"
#include "crypto/random.h"

namespace pledger::validator {
namespace {

order::Config config_of(const Context& context) {
  order::Config config = context.setup.policy.order;
  config.self = context.self();
  config.voters = context.validators()->founders();
  return config;
}

order::Saved load_bodies(LogContents& contents, BodyStore& bodies, Instant now) {
  order::Index index = contents.saved.base.index;
  for (const order::Entry& entry : contents.saved.entries) {
    std::vector<BodyId> ids = bodies_of(command_of(entry.payload));
    for (const BodyId& id : ids) bodies.add({id, contents.bodies.at(id)}, std::nullopt, now);
    bodies.name(++index, std::move(ids));
  }
  return std::move(contents.saved);
}

const order::Saved& checked(order::Saved& saved, Context& context, const Head& head) {
  context.adopt(proven_by(saved, head.validators->set));
  drop_doubtful_entries(saved, head.seal.closed_at.index, *head.validators->set,
                        *context.validators());
  return saved;
}

bool is_to_lead(const order::Message& message) {
  return std::holds_alternative<order::Append>(message.body) ||
         std::holds_alternative<order::RequestVote>(message.body);
}

}  // namespace

Ordering::Ordering(Context& context, const Cadence& cadence, BodyStore& bodies,
                   BodyExchange& exchange, Replay& replay, std::shared_ptr<store::OrderLog> log,
                   LogContents contents, Events events)
    : context_(context),
      cadence_(cadence),
      bodies_(bodies),
      replay_(replay),
      events_(std::move(events)),
      has_a_past_(contents.saved.hard_state.term > 0),
      log_base_(contents.saved.base.index),
      logged_updates_(checked(contents.saved, context, replay.head())),
      opened_at_(context.now()),
      opened_after_(replay.head().seal.closed_at.index),
      vouched_version_(context.validators()->version()),
      core_(config_of(context), load_bodies(contents, bodies, context.now()),
            crypto::random<order::Nonce>(), std::bind_front(&Ordering::admits, this),
            context.now()),
      writer_(
          context.threads.loop, context.threads.log, std::move(log),
          [this](std::optional<uint64_t> sequence) {
            sequence ? tell().synced(*sequence, context_.now()) : tell().write_failed();
          },
          [this](Duration took) { context_.metrics.observe(Stage::log_sync, took); }),
      missing_(context, exchange),
      later_voters_(context, core_),
      drain_alarm_(context.threads.loop, [this] { drain(); }),
      wake_alarm_(context.threads.loop, [this] { drain(); }),
      fetch_alarm_(context.threads.loop, [this] { fetch_missing_bodies(); }) {
  if (contents.continuity) core_.continue_from(*contents.continuity);
  core_.restore(point_of(replay.head().seal), replay.head().validators->membership);
}

void Ordering::start() {
  started_ = true;
  if (lacks_known_update()) {
    spdlog::info(
        "the log lacks a change of the validators, so this one will not lead before it has caught "
        "up");
  }
  drain_alarm_.ring_soon();
}

order::Core& Ordering::tell() {
  const ledger::ValidatorSet& validators = *context_.validators();
  if (std::exchange(set_version_, validators.version()) != validators.version()) {
    core_.set_learners(validators.members());
  }
  if (started_) drain_alarm_.ring_soon();
  return core_;
}

void Ordering::receive(ValidatorId from, order::Message message) {
  if (is_to_lead(message)) return receive(from, LeadMessage{.message = std::move(message)});
  if (started_ && !has_missed_change_) deliver(from, std::move(message));
}

void Ordering::receive(ValidatorId from, LeadMessage lead) {
  if (!started_ || has_missed_change_ || !may_heed(from, lead)) return;
  if (core_.standing() != order::Standing::trusted)
    met_version_ = std::max(met_version_, lead.held);
  const bool is_append = std::holds_alternative<order::Append>(lead.message.body);
  const auto leader = std::pair(lead.message.term, std::optional(from));
  deliver(from, std::move(lead.message));
  if (is_append && leader == std::pair(core_.term(), core_.leader())) vouched_version_ = lead.held;
}

bool Ordering::may_heed(ValidatorId from, const LeadMessage& lead) {
  const uint64_t known = context_.validators()->version();
  // Whatever its term, it would have this validator give up an entry that has committed.
  if (lead.held < known) {
    context_.send(from, context_.news_since(lead.known));
    return false;
  }
  if (lead.known <= std::max(held_version(), vouched_version_) ||
      core_.last().index <= opened_after_ ||
      (core_.leader() == from && core_.term() == lead.message.term)) {
    return true;
  }
  // This validator has missed an update, and may since have been one of a quorum that all missed
  // it. It would then take their entries for committed, and itself for trusted.
  if (known < lead.known) {
    context_.send(from, SetNews{known});
  } else {
    start_again(lead);
  }
  return false;
}

void Ordering::start_again(const LeadMessage& lead) {
  // A term that is still being saved would cost its standing. The sender will ask again.
  if (core_.standing() == order::Standing::trusted && !core_.continuity()) return;
  has_missed_change_ = true;
  is_named_ = lead.start == core_.nonce();
  events_.fault({kMissedChange, "the validators have changed without this one"});
}

// A start whose rejoin is in the true log, and which never met a leader with the update that it
// lacks, was running before that update. So no earlier start can have promised the update or what
// follows it. Any other may be on an old disk, and trusted only by founders that missed the change.
std::optional<order::Continuity> Ordering::continuity() const {
  std::optional<order::Continuity> continuity = core_.continuity();
  if (!continuity || met_version_ > held_version()) return std::nullopt;
  if (!has_missed_change_) return continuity;
  if (!is_named_) return std::nullopt;
  continuity->synced.reset();
  return continuity;
}

void Ordering::deliver(ValidatorId from, order::Message message) {
  if (const auto* request = std::get_if<order::RequestVote>(&message.body)) {
    has_a_past_ |= request->last.index > 0 && core_.last().index == 0;
    if (is_listening() || later_voters_.outrank(request->last)) return;
    // The candidate may lack that update too, and must hear of it before it counts this vote.
    if (lacks_known_update()) context_.send(from, context_.news_since(0));
  }
  tell().receive(from, std::move(message), context_.now());
}

// A quorum of an earlier set that knows of no later one has a member whose disk was put back, and
// which has therefore just started. So such a one takes no part in elections until joiners have had
// time to connect. A majority that has not restarted elects without it, and then it is trusted.
bool Ordering::is_listening() const {
  const Instant now = context_.now();
  const Duration span = context_.setup.policy.listens_before_voting;
  // Nothing but news is heard while the disk is being opened.
  const Instant end =
      std::max(context_.started_at + span, opened_at_ + std::min(span, LaterVoters::kTimeToHear));
  return has_a_past_ && now < end && core_.status(now).standing != order::Standing::trusted;
}

// An update is passed on only once it has committed. A log without it is behind, or is an image
// from before the change, whose quorums are those of an earlier set. While the seals before the
// log are missing, nothing can be told.
uint64_t Ordering::held_version() const {
  const Head& head = replay_.head();
  const bool has_its_seals = head.seal.closed_at.index >= log_base_;
  const ledger::ValidatorSet& set = has_its_seals ? *head.validators->set : *context_.validators();
  return std::max(logged_updates_.version(), set.version());
}

void Ordering::send(ValidatorId to, order::Message message) const {
  const uint64_t held = held_version();
  if (held == 0 || !is_to_lead(message)) return context_.send(to, std::move(message));
  context_.send(to, LeadMessage{held, context_.validators()->version(), core_.newest_start(to),
                                std::move(message)});
}

std::optional<std::string> Ordering::problem() const {
  if (halt_ || core_.leader() || !lacks_known_update()) return halt_;
  return "its log lacks a change of the validators, so it will not lead";
}

void Ordering::unblock() {
  if (waits_for_bodies()) tell().bodies_arrived();
}

// Holding a body is enough, since it is written together with the entry.
bool Ordering::admits(ByteView bytes) const {
  Result<Command> command = decode_command(bytes);
  return command && !replay_.overloaded() && !writer_.overloaded() &&
         std::ranges::all_of(bodies_of(std::move(*command)),
                             [&](const BodyId& id) { return bodies_.holds(id); });
}

void Ordering::drain() {
  const Instant now = context_.now();
  events_.before_output(now);
  core_.set_pace(cadence_.broadcast_gap_per_voter());
  core_.set_host_busy_since(replay_.busy_since());
  const bool has_every_update = !lacks_known_update();
  if (has_every_update) later_voters_.report_if_due();
  core_.set_may_lead(has_every_update && !is_listening() && !later_voters_.outrank(core_.last()));
  const uint64_t unix_time_ms = context_.threads.loop.unix_time_ms();
  core_.set_unix_time(unix_time_ms);
  // Its old connections last, but a peer that restarts could not reach it, and so could not rejoin.
  const int64_t expiry_s = context_.setup.certificate_expiry.time_since_epoch().count();
  core_.set_shuns_lead(expiry_s != 0 && std::cmp_greater(unix_time_ms / 1000, expiry_s));
  order::Output output = core_.drain(now);
  wake_alarm_.ring_by(output.wake_at);
  if (output.write) write(std::move(*output.write));
  for (auto& [to, message] : output.messages) send(to, std::move(message));
  if (leads()) vouched_version_ = held_version();
  hand_to_replay(output.committed);
  note_waiting(output.waiting_for_bodies, now);
  // Only now is every body that the core counted on named, and so safe from being forgotten.
  bodies_.forget_old(now);
  notice_leader();
  if (output.was_superseded) {
    spdlog::error("halted: a later copy of this validator has started; turn one of them off");
  }
  if (output.read) events_.read_confirmed(*output.read);
  if (output.fetch_seals) events_.seals_wanted(output.fetch_seals->index);
}

void Ordering::write(order::Write write) {
  std::vector<LoggedBody> logged;
  bodies_.truncate_from(write.first, context_.now());
  order::Index index = write.first;
  for (const order::Entry& entry : write.entries) {
    std::vector<BodyId> ids = bodies_of(command_of(entry.payload));
    for (const BodyId& id : ids) {
      PLEDGER_CHECK(bodies_.holds(id));  // No entry reaches the disk without its bodies.
      logged.push_back({id, bodies_.find(id)});
    }
    bodies_.name(index++, std::move(ids));
  }
  logged_updates_.follow(write);
  if (write.base) bodies_.drop_through(log_base_ = write.base->index);
  writer_.write(with_bodies(std::move(write), std::move(logged)));
}

void Ordering::hand_to_replay(const std::vector<order::Committed>& committed) {
  if (committed.empty()) return;
  std::vector<CommittedEntry> entries;
  for (const auto& [point, payload] : committed) {
    uint64_t unix_time_ms = 0;
    const Overloaded work_of{[&](const OrderBodies& command) -> CommittedEntry::Work {
                               unix_time_ms = command.unix_time_ms;
                               std::vector<CommittedBody> bodies;
                               bodies.reserve(command.ids.size());
                               for (const BodyId& id : command.ids)
                                 bodies.push_back(bodies_.take(id));
                               return bodies;
                             },
                             [](const auto& command) -> CommittedEntry::Work { return command; }};
    const auto* membership = std::get_if<order::Membership>(&payload);
    entries.push_back(
        {point, membership != nullptr ? *membership : std::visit(work_of, command_of(payload))});
    entries.back().unix_time_ms = unix_time_ms;
  }
  replay_.apply(std::move(entries));
  events_.committed(committed.back().point.index);
}

void Ordering::note_waiting(bool for_bodies, Instant now) {
  if (for_bodies) {
    waiting_since_ = waiting_since_.value_or(now);
    fetch_alarm_.ring_by(now + MissingBodies::kPollGap);
  } else if (const auto since = std::exchange(waiting_since_, std::nullopt)) {
    context_.metrics.observe(Stage::body_wait, now - *since);
    halt_.reset();
  }
}

void Ordering::fetch_missing_bodies() {
  std::vector<BodyId> ids;
  for (const Bytes& bytes : core_.missing(kMaxIdsInMessage)) {
    Result<Command> command = decode_command(bytes);
    if (!command) {
      if (!std::exchange(halt_, command.error().message)) spdlog::error("halted: {}", *halt_);
      break;
    }
    // Or the next entry would lose one old body after another, and never have them all at once.
    const bool is_next = ids.empty();
    for (const BodyId& id : bodies_of(std::move(*command))) {
      if (is_next) bodies_.keep(id, context_.now());
      if (!bodies_.holds(id) && ids.size() < kMaxIdsInMessage) ids.push_back(id);
    }
  }
  missing_.poll(ids, core_.leader());
  unblock();
}

void Ordering::notice_leader() {
  const auto leader = std::pair(core_.term(), core_.leader());
  if (std::exchange(known_leader_, leader) == leader) return;
  if (leader.second) spdlog::info("validator {} leads term {}", *leader.second, leader.first);
  events_.leader_changed();
}

}  // namespace pledger::validator
