#include "validator/commit/ordering.h"

#include <spdlog/spdlog.h>

#include "crypto/random.h"

namespace pledger::validator {
namespace {

// Only seals let the log go, so without them it takes no more than this.
constexpr size_t kMostUnreplayedBytes = 256 << 20;

order::Config config_of(const Context& context, ValidatorId old_disks) {
  order::Config config = context.setup.policy.order;
  config.self = context.self();
  config.voters = context.validators()->founders();
  config.old_disks = old_disks;
  return config;
}

}  // namespace

Ordering::Attachment::Attachment(Ordering& ordering, Replay& replay, const Cadence& cadence,
                                 Events events)
    : ordering_(ordering), replay_(replay), cadence_(cadence), events_(std::move(events)) {
  PLEDGER_CHECK(ordering.ledger_ == nullptr);
  ordering.ledger_ = this;
  const Head& head = replay.head();
  ordering.gate_.date_limit().reached(head.seal.unix_time_ms);
  ordering.tell().restore(point_of(head.seal), *head.roll);
  ordering.note_sealed_version();
  if (!ordering.may_lead()) {
    spdlog::info(
        "the log lacks a change of the validators, so this one will not lead before it has caught "
        "up");
  }
}

Ordering::Attachment::~Attachment() {
  ordering_.note_sealed_version();
  ordering_.ledger_ = nullptr;
  ordering_.core_.suspend_hand_out();
}

void Ordering::Attachment::start_replay() {
  if (std::exchange(replays_, true)) return;
  ordering_.tell().resume_hand_out();
  events_.leader_changed();  // This ledger's jobs have yet to hear of the present one.
}

Ordering::Ordering(Context& context, BodyStore& bodies, BodyExchange& exchange,
                   std::shared_ptr<store::OrderLog> log, LogContents contents,
                   const std::vector<SignedClock>& clocks, ValidatorId old_disks)
    : context_(context),
      bodies_(bodies),
      log_(context, bodies, std::move(log), contents,
           [this](std::optional<uint64_t> sequence) {
             sequence ? tell().synced(*sequence, context_.now()) : tell().write_failed();
           }),
      notary_(context, log_.updates()),
      gate_(context, bodies, exchange, contents.saved, clocks,
            {core_, [this] { return has_room(); }, [this] { tell().bodies_arrived(); }}),
      core_(config_of(context, old_disks), std::move(contents.saved),
            crypto::random<order::Nonce>(), notary_, std::bind_front(&EntryGate::admits, &gate_),
            context.now()),
      drain_alarm_(context.threads.loop, [this] { drain(); }),
      wake_alarm_(context.threads.loop, [this] { drain(); }) {
  core_.suspend_hand_out();
}

void Ordering::set_silent(bool is_silent) {
  if (std::exchange(is_silent_, is_silent) != is_silent) drain_alarm_.ring_soon();
}

order::Core& Ordering::tell() {
  const ledger::ValidatorSet& validators = *context_.validators();
  if (std::exchange(set_version_, validators.version()) != validators.version()) {
    core_.set_learners(validators.members());
  }
  drain_alarm_.ring_soon();
  return core_;
}

void Ordering::receive(ValidatorId from, order::Message message) {
  if (is_silent_) return;
  // The candidate may lack that update too, and must hear of it before it counts this vote.
  if (std::holds_alternative<order::RequestVote>(message.body) && updates_lacked() > 0) {
    context_.send(from, context_.news_since(0));
  }
  tell().receive(from, std::move(message), context_.now());
}

bool Ordering::has_room() const {
  return !log_.overloaded() &&
         (replays() ? !ledger_->replay_.overloaded() : log_.body_bytes() < kMostUnreplayedBytes);
}

void Ordering::note_sealed_version() {
  const Head& head = ledger_->replay_.head();
  sealed_version_.reset();
  if (head.seal.closed_at.index >= log_.base()) sealed_version_ = head.validators->set->version();
}

uint64_t Ordering::updates_lacked() const {
  const uint64_t known = context_.validators()->version();
  const uint64_t own = std::max(sealed_version_.value_or(known), log_.updates().version());
  return known - std::min(known, own);
}

// A log that lacks an update may be an image from before the change, whose quorums are those of an
// earlier set. But signatures prove only that the update before has committed: a leader may pass
// the last one on and never log it. A trusted validator has no image, so it may lack that one.
bool Ordering::may_lead() const {
  const uint64_t lacked = updates_lacked();
  return lacked == 0 ||
         (lacked == 1 && core_.status(context_.now()).standing == order::Standing::trusted);
}

std::optional<std::string> Ordering::problem() const {
  if (core_.status(context_.now()).differs_from_leader) {
    return "the leader's log lacks what has committed here, so this validator keeps its own and "
           "takes no more";
  }
  if (halt() || core_.leader() || may_lead()) return halt();
  return "its log lacks a change of the validators, so it will not lead";
}

void Ordering::describe_host() {
  if (ledger_ != nullptr) {
    note_sealed_version();
    gate_.date_limit().evidence().tick(ledger_->replay_.head().seal);
    core_.set_pace(ledger_->cadence_.broadcast_gap_per_voter());
    const std::optional<Instant> busy = ledger_->replay_.busy_since();
    const std::optional<Instant> unsynced = ledger_->events_.unsynced_since();
    core_.set_host_busy_since(busy && unsynced ? std::min(busy, unsynced)
                                               : std::max(busy, unsynced));
  }
  core_.set_may_lead(may_lead());
  const uint64_t unix_time_ms = context_.calendar.unix_time_ms();
  core_.set_unix_time(unix_time_ms);
  // Its old connections last, but a peer that restarts could not reach it, and so could not rejoin.
  const int64_t expiry_s = context_.setup.certificate_expiry.unix_s();
  core_.set_shuns_lead(expiry_s != 0 && std::cmp_greater(unix_time_ms / 1000, expiry_s));
}

void Ordering::drain() {
  if (is_silent_) return;
  const Instant now = context_.now();
  if (replays()) ledger_->events_.before_output(now);
  describe_host();
  order::Output output = core_.drain(now);
  wake_alarm_.ring_by(output.wake_at);
  if (output.write) {
    ack_routes_.logged(*output.write);
    log_.write(std::move(*output.write));
  }
  for (auto& [to, message] : output.messages) context_.send(to, std::move(message));
  gate_.set_waiting(output.waiting_for_bodies);
  // Only now is every body that the core counted on named, and so safe from being forgotten.
  bodies_.forget_old(now);
  if (output.why_lead_ended) spdlog::info("gave up the lead, since {}", *output.why_lead_ended);
  notice_leader();
  if (output.was_superseded) {
    spdlog::error("halted: a later copy of this validator has started; turn one of them off");
  }
  if (ledger_ != nullptr) report(output);
}

void Ordering::report(const order::Output& output) {
  Events& events = ledger_->events_;
  if (!output.committed.empty()) {
    ledger_->replay_.apply(log_.to_replay(output.committed));
    events.committed(output.committed.back().point.index);
  }
  if (output.read) events.read_confirmed(*output.read);
  if (output.fetch_seals) events.seals_wanted(output.fetch_seals->index);
}

void Ordering::notice_leader() {
  const auto leader = std::pair(core_.term(), core_.leader());
  if (std::exchange(known_leader_, leader) == leader) return;
  if (leader.second) {
    spdlog::info("validator {} leads term {}", *leader.second, leader.first);
    gate_.date_limit().evidence().meet(*leader.second);
  }
  if (ledger_ != nullptr) ledger_->events_.leader_changed();
}

}  // namespace pledger::validator
