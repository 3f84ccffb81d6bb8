#include "validator/commit/ordering.h"

#include <spdlog/spdlog.h>

#include "base/overloaded.h"
#include "crypto/random.h"

namespace pledger::validator {
namespace {

order::Config config_of(const Context& context, const Head& head) {
  order::Config config = context.setup.policy.order;
  config.self = context.self();
  config.voters = context.validators()->founders();
  config.old_disks = head.validators->old_disks.bound();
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

DateLimit limit_after(const order::Saved& saved, const Context& context) {
  DateLimit limit(context);
  for (const order::Entry& entry : saved.entries) limit.reached(date_of(command_of(entry.payload)));
  return limit;
}

Context& knowing(const Head& head, Context& context) {
  context.adopt(head.validators->set);
  return context;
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
      log_base_(contents.saved.base.index),
      logged_updates_(knowing(replay.head(), context), contents.saved),
      notary_(context, logged_updates_),
      date_limit_(limit_after(contents.saved, context)),
      core_(config_of(context, replay.head()), load_bodies(contents, bodies, context.now()),
            crypto::random<order::Nonce>(), notary_, std::bind_front(&Ordering::admits, this),
            context.now()),
      writer_(
          context.threads.loop, context.threads.log, std::move(log),
          [this](std::optional<uint64_t> sequence) {
            sequence ? tell().synced(*sequence, context_.now()) : tell().write_failed();
          },
          [this](Duration took) { context_.metrics.observe(Stage::log_sync, took); }),
      missing_(context, exchange),
      drain_alarm_(context.threads.loop, [this] { drain(); }),
      wake_alarm_(context.threads.loop, [this] { drain(); }),
      fetch_alarm_(context.threads.loop, [this] { fetch_missing_bodies(); }) {
  if (contents.continuity) core_.continue_from(*contents.continuity);
  date_limit_.reached(replay.head().seal.unix_time_ms);
  core_.restore(point_of(replay.head().seal), *replay.head().roll);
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
  if (!started_) return;
  // The candidate may lack that update too, and must hear of it before it counts this vote.
  if (std::holds_alternative<order::RequestVote>(message.body) && lacks_known_update()) {
    context_.send(from, context_.news_since(0));
  }
  tell().receive(from, std::move(message), context_.now());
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

std::optional<std::string> Ordering::problem() const {
  if (core_.status(context_.now()).differs_from_leader) {
    return "the leader's log lacks what has committed here, so this validator keeps its own and "
           "takes no more";
  }
  if (halt_ || core_.leader() || !lacks_known_update()) return halt_;
  return "its log lacks a change of the validators, so it will not lead";
}

void Ordering::unblock() {
  if (waits_for_bodies()) tell().bodies_arrived();
}

// Holding a body is enough, since it is written together with the entry.
bool Ordering::admits(ByteView bytes) const {
  Result<Command> command = decode_command(bytes);
  return command && has_room() && (leads() || date_limit_.allows(date_of(*command))) &&
         std::ranges::all_of(bodies_of(std::move(*command)),
                             [&](const BodyId& id) { return bodies_.holds(id); });
}

bool Ordering::refuses_a_date() const {
  const std::vector<Bytes> next = core_.missing(1);
  return !next.empty() && !date_limit_.allows(decode_command(next[0]).map(date_of).value_or(0));
}

void Ordering::drain() {
  const Instant now = context_.now();
  events_.before_output(now);
  core_.set_pace(cadence_.broadcast_gap_per_voter());
  core_.set_host_busy_since(replay_.busy_since());
  core_.set_may_lead(!lacks_known_update());
  const uint64_t unix_time_ms = context_.threads.loop.unix_time_ms();
  core_.set_unix_time(unix_time_ms);
  date_limit_.reached(unix_time_ms);
  // Its old connections last, but a peer that restarts could not reach it, and so could not rejoin.
  const int64_t expiry_s = context_.setup.certificate_expiry.time_since_epoch().count();
  core_.set_shuns_lead(expiry_s != 0 && std::cmp_greater(unix_time_ms / 1000, expiry_s));
  order::Output output = core_.drain(now);
  wake_alarm_.ring_by(output.wake_at);
  if (output.write) write(std::move(*output.write));
  for (auto& [to, message] : output.messages) context_.send(to, std::move(message));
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
  entries.reserve(committed.size());
  for (const auto& [point, payload] : committed) {
    entries.push_back(
        entry_to_replay(point, payload, [&](const BodyId& id) { return bodies_.take(id); }));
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
  if (refuses_a_date()) date_limit_.ask_peers();
  unblock();
}

void Ordering::notice_leader() {
  const auto leader = std::pair(core_.term(), core_.leader());
  if (std::exchange(known_leader_, leader) == leader) return;
  if (leader.second) spdlog::info("validator {} leads term {}", *leader.second, leader.first);
  events_.leader_changed();
}

}  // namespace pledger::validator
