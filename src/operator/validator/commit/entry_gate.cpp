#include "validator/commit/entry_gate.h"

#include <spdlog/spdlog.h>

#include "validator/message_limits.h"

namespace pledger::validator {

EntryGate::EntryGate(Context& context, BodyStore& bodies, BodyExchange& exchange,
                     const order::Saved& saved, const std::vector<SignedClock>& clocks, Ports ports)
    : context_(context),
      bodies_(bodies),
      ports_(std::move(ports)),
      date_limit_(context, clocks),
      missing_(context, exchange),
      fetch_alarm_(context.threads.loop, [this] { fetch_what_is_missing(); }) {
  for (const order::Entry& entry : saved.entries) {
    date_limit_.reached(date_of(command_of(entry.payload)));
  }
}

bool EntryGate::admits_date(uint64_t unix_time_ms) {
  if (ports_.core.leader() == context_.self()) {
    date_limit_.reached(std::min(unix_time_ms, ports_.core.majority_time_ms(context_.now())));
    return true;
  }
  if (!date_limit_.allows(unix_time_ms)) return false;
  date_limit_.took(unix_time_ms);
  return true;
}

// Holding a body is enough, since it is written together with the entry.
bool EntryGate::admits(ByteView bytes) {
  Result<Command> command = decode_command(bytes);
  return command && is_within_limits(*command) && ports_.has_room() &&
         admits_date(date_of(*command)) &&
         std::ranges::all_of(bodies_of(std::move(*command)),
                             [&](const BodyId& id) { return bodies_.holds(id); });
}

void EntryGate::set_waiting(bool is_waiting) {
  const Instant now = context_.now();
  if (is_waiting) {
    waiting_since_ = waiting_since_.value_or(now);
    fetch_alarm_.ring_by(now + MissingBodies::kPollGap);
  } else if (const auto since = std::exchange(waiting_since_, std::nullopt)) {
    context_.metrics.observe(Stage::body_wait, now - *since);
    halt_.reset();
    first_lacked_.reset();
  }
}

void EntryGate::unblock() {
  if (is_waiting()) ports_.try_again();
}

bool EntryGate::refuses_a_date() const {
  const std::vector<Bytes> next = ports_.core.missing(1);
  return !next.empty() && !date_limit_.allows(decode_command(next[0]).map(date_of).value_or(0));
}

bool EntryGate::has_long_lacked_a_body() const {
  constexpr Duration kPatienceForBody = 5s;
  return first_lacked_ && context_.now() - first_lacked_->second > kPatienceForBody;
}

void EntryGate::fetch_what_is_missing() {
  std::vector<BodyId> ids;
  for (const Bytes& bytes : ports_.core.missing(kMaxIdsInMessage)) {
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
  if (ids.empty()) {
    first_lacked_.reset();
  } else if (!first_lacked_ || first_lacked_->first != ids.front()) {
    first_lacked_ = {ids.front(), context_.now()};
  }
  missing_.poll(ids, ports_.core.leader());
  if (refuses_a_date()) date_limit_.ask_peers();
  unblock();
}

}  // namespace pledger::validator
