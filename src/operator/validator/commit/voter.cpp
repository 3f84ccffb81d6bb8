#include "validator/commit/voter.h"

namespace pledger::validator {
namespace {

constexpr Duration kVoterTickGap = 50ms;
// A shorter catching up would lose more by fetching bodies afterwards than it gained.
constexpr Duration kLongBehind = 1s;

}  // namespace

Voter::Voter(Context& context, Storage& storage)
    : context_(context),
      bodies_(context,
              [this](const BodyId& id) {
                ordering_.gate().unblock();
                if (listener_) listener_->body_held(id);
              }),
      ordering_(
          context, bodies_.store, bodies_.exchange, std::move(storage.log),
          std::move(storage.log_contents), storage.clocks,
          old_disks_of(*storage.validators, storage.ledger->ledger().sealed_fields()).bound()),
      links_(context.self(), ordering_.core(),
             {.reaches = [&context](ValidatorId peer) { return context.transport.reaches(peer); },
              .send = [&context](ValidatorId to,
                                 const order::LinkReport& report) { context.send(to, report); }}),
      body_refusal_(context),
      wanted_bodies_at_(context.now()),
      tick_due_(context.now()),
      ticker_(context.threads.loop, [this] { tick(); }) {
  ticker_.ring_soon();
}

bool Voter::take(ValidatorId from, Message& message) {
  if (auto* inner = std::get_if<order::Message>(&message)) {
    ordering_.receive(from, std::move(*inner));
  } else if (auto* copy = std::get_if<BodyCopy>(&message)) {
    const Bringer bringer{from, ordering_.core().leader() == from};
    if (wants_bodies()) bodies_.exchange.receive(bringer, std::move(*copy));
  } else if (const auto* wanted = std::get_if<BodiesWanted>(&message)) {
    bodies_.exchange.serve(from, *wanted);
  } else if (const auto* clock = std::get_if<ClockReport>(&message)) {
    ordering_.gate().date_limit().receive(from, *clock);
  } else if (const auto* clocks = std::get_if<SignedClocks>(&message)) {
    ordering_.gate().date_limit().evidence().receive(from, *clocks);
  } else if (auto* report = std::get_if<order::LinkReport>(&message)) {
    links_.receive(from, std::move(*report), context_.now());
  } else if (const auto* acks = std::get_if<AcksWanted>(&message)) {
    ordering_.ack_routes().receive(from, *acks);
  } else {
    return false;
  }
  return true;
}

void Voter::connection_closed(ValidatorId peer) {
  ordering_.tell().connection_closed(peer, context_.now());
}

// While it fetches seals, a new body would reach it in one of them before any entry named it.
bool Voter::wants_bodies() const {
  return (listener_ && !listener_->is_behind()) || ordering_.leads() ||
         (ordering_.gate().is_waiting() && !ordering_.is_silent());
}

void Voter::tick() {
  const Instant now = context_.now();
  const Duration lag = now - std::exchange(tick_due_, now + kVoterTickGap);
  ticker_.ring_by(tick_due_);
  context_.metrics.observe(Stage::loop_lag, lag);
  context_.metrics.body_bytes.Set(bodies_.store.bytes());
  ordering_.tell().timer_was_late(lag);
  ordering_.tell().set_round_trip(context_.round_trip_with_queues());
  if (!ordering_.is_silent()) {
    links_.tick(now);
    ordering_.ack_routes().tick();
  }
  if (wants_bodies() && (now >= context_.fetches_seals_until || ordering_.leads()))
    wanted_bodies_at_ = now;
  if (now - wanted_bodies_at_ > kLongBehind) body_refusal_.renew();
}

}  // namespace pledger::validator
