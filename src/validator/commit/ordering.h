#pragma once

#include "order/core.h"
#include "store/log_writer.h"
#include "validator/batches/cadence.h"
#include "validator/batches/missing_bodies.h"
#include "validator/commit/later_voters.h"
#include "validator/commit/logged_bodies.h"
#include "validator/commit/logged_updates.h"
#include "validator/commit/replay.h"
#include "validator/timing.h"

namespace pledger::validator {

inline constexpr const char* kMissedChange = "missed_change";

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
  // Why it will not take the leader's next entry, if that has a command that it does not know. It
  // neither saves nor acknowledges that entry, so the command commits only if a majority knows it.
  const std::optional<std::string>& halt() const { return halt_; }
  std::optional<std::string> problem() const;  // A halt, or why it will not end an election.
  std::optional<order::Continuity> continuity() const;  // As the core's, for the next replica.
  bool leads() const { return core_.leader() == context_.self(); }

  void receive(ValidatorId from, order::Message message);
  void receive(ValidatorId from, LeadMessage lead);
  void receive(const VotersReport& report) { later_voters_.receive(report); }
  // More bodies are held, or replay or the disk has room for more.
  void unblock();

 private:
  bool admits(ByteView bytes) const;
  bool is_listening() const;
  uint64_t held_version() const;
  bool lacks_known_update() const { return held_version() < context_.validators()->version(); }
  bool may_heed(ValidatorId from, const LeadMessage& lead);
  void start_again(const LeadMessage& lead);
  void deliver(ValidatorId from, order::Message message);
  void send(ValidatorId to, order::Message message) const;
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
  bool has_a_past_;  // This is not the first start of the cluster.
  order::Index log_base_;
  LoggedUpdates logged_updates_;
  Instant opened_at_;
  order::Index opened_after_;  // The entry that closed the last seal, when the disk was opened.
  // Of the set. Every entry since that seal is from a log that came to this version.
  uint64_t vouched_version_;
  order::Core core_;
  store::LogWriter writer_;
  MissingBodies missing_;
  LaterVoters later_voters_;
  Alarm drain_alarm_;
  Alarm wake_alarm_;  // Apart from the last, or each message would set a new timer.
  Alarm fetch_alarm_;
  bool started_ = false;
  // The most updates held by a leader or candidate that it answered before it was trusted.
  uint64_t met_version_ = 0;
  bool has_missed_change_ = false;  // It then hears nothing more, and is about to start again.
  bool is_named_ = false;           // The log that has the change names this start as its newest.
  uint64_t set_version_ = 0;        // Of the members that the core was last told.
  std::optional<Instant> waiting_since_;  // For bodies.
  std::optional<std::string> halt_;
  std::pair<order::Term, std::optional<ValidatorId>> known_leader_;
};

}  // namespace pledger::validator
