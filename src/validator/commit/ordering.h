#pragma once

#include "order/core.h"
#include "store/log_writer.h"
#include "validator/batches/cadence.h"
#include "validator/batches/missing_bodies.h"
#include "validator/commit/date_limit.h"
#include "validator/commit/logged_bodies.h"
#include "validator/commit/notary.h"
#include "validator/commit/replay.h"
#include "validator/timing.h"

namespace pledger::validator {

// Drives the consensus core: gives it time, carries out its writes and messages, keeps the body
// store in step with its log, and passes what commits to replay.
class Ordering {
 public:
  struct Events {
    Callback<Instant> before_output;  // The last chance for a proposal to leave at this time.
    Task leader_changed;
    Callback<order::Index> committed;
    Callback<order::ConfirmedRead> read_confirmed;
    Callback<order::Index> seals_wanted;
    Callback<Error> fault;
  };

  Ordering(Context& context, const Cadence& cadence, BodyStore& bodies, BodyExchange& exchange,
           Replay& replay, std::shared_ptr<store::OrderLog> log, LogContents contents,
           Events events);

  // Until then the core is silent, as if this validator were still down.
  void start();
  bool has_started() const { return started_; }

  const order::Core& core() const { return core_; }
  // For telling the core something. Its output follows in a later task, shared with other events.
  order::Core& tell();
  bool waits_for_bodies() const { return waiting_since_.has_value(); }
  bool has_room() const { return !replay_.overloaded() && !writer_.overloaded(); }  // For entries.
  bool refuses_a_date() const;
  // Why it will not take the leader's next entry, if that has a command that it does not know. It
  // neither saves nor acknowledges that entry, so the command commits only if a majority knows it.
  const std::optional<std::string>& halt() const { return halt_; }
  std::optional<std::string> problem() const;  // A halt, or why it will not end an election.
  std::optional<order::Continuity> continuity() const { return core_.continuity(); }
  bool leads() const { return core_.leader() == context_.self(); }

  void receive(ValidatorId from, order::Message message);
  void receive(ValidatorId from, const ClockReport& report) { date_limit_.receive(from, report); }
  // More bodies are held, or replay or the disk has room for more.
  void unblock();

 private:
  bool admits(ByteView bytes) const;
  uint64_t held_version() const;
  bool lacks_known_update() const { return held_version() < context_.validators()->version(); }
  void drain();
  void write(order::Write write);
  void hand_to_replay(const std::vector<order::Committed>& committed);
  void note_waiting(bool for_bodies, Instant now);
  void fetch_missing_bodies();
  void notice_leader();

  Context& context_;
  const Cadence& cadence_;
  BodyStore& bodies_;
  Replay& replay_;
  Events events_;
  order::Index log_base_;
  LoggedUpdates logged_updates_;
  Notary notary_;
  DateLimit date_limit_;
  order::Core core_;
  store::LogWriter writer_;
  MissingBodies missing_;
  Alarm drain_alarm_;
  Alarm wake_alarm_;  // Apart from the last, or each message would set a new timer.
  Alarm fetch_alarm_;
  bool started_ = false;
  uint64_t set_version_ = 0;              // Of the members that the core was last told.
  std::optional<Instant> waiting_since_;  // For bodies.
  std::optional<std::string> halt_;
  std::pair<order::Term, std::optional<ValidatorId>> known_leader_;
};

}  // namespace pledger::validator
