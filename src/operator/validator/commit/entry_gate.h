#pragma once

#include "order/core.h"
#include "validator/batches/missing_bodies.h"
#include "validator/commit/date_limit.h"

namespace pledger::validator {

// Says which commands may enter the log, and gets what the leader's next one is waiting for.
class EntryGate {
 public:
  struct Ports {
    const order::Core& core;  // It is not used until the first call.
    std::function<bool()> has_room;
    Task try_again;
  };

  EntryGate(Context& context, BodyStore& bodies, BodyExchange& exchange, const order::Saved& saved,
            const std::vector<SignedClock>& clocks, Ports ports);

  bool admits(ByteView bytes);
  void set_waiting(bool is_waiting);  // As the core's output says.
  bool is_waiting() const { return waiting_since_.has_value(); }
  // More bodies are held, or there is room for more entries.
  void unblock();

  bool refuses_a_date() const;
  bool has_long_lacked_a_body() const;  // Of one and the same entry.
  // Why it will not take the leader's next entry, if that has a command that it does not know. It
  // neither saves nor acknowledges that entry, so the command commits only if a majority knows it.
  const std::optional<std::string>& halt() const { return halt_; }
  DateLimit& date_limit() { return date_limit_; }

 private:
  bool admits_date(uint64_t unix_time_ms);
  void fetch_what_is_missing();

  Context& context_;
  BodyStore& bodies_;
  Ports ports_;
  DateLimit date_limit_;
  MissingBodies missing_;
  Alarm fetch_alarm_;
  std::optional<Instant> waiting_since_;
  std::optional<std::pair<BodyId, Instant>> first_lacked_;  // And since when.
  std::optional<std::string> halt_;
};

}  // namespace pledger::validator
