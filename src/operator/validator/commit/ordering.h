#pragma once

#include "validator/batches/cadence.h"
#include "validator/commit/ack_routes.h"
#include "validator/commit/entry_gate.h"
#include "validator/commit/log_keeper.h"
#include "validator/commit/notary.h"

namespace pledger::validator {

// Drives the consensus core: gives it time, carries out its writes and messages, and passes what
// commits to the ledger of the moment, if one is open.
class Ordering {
 public:
  struct Events {
    Callback<Instant> before_output;  // The last chance for a proposal to leave at this time.
    Task leader_changed;
    Callback<order::Index> committed;
    Callback<order::ConfirmedRead> read_confirmed;
    Callback<order::Index> seals_wanted;
    std::function<std::optional<Instant>()> unsynced_since;  // Of its seals.
  };

  // Joins an open ledger to the ordering for as long as it lives.
  class Attachment {
   public:
    Attachment(Ordering& ordering, Replay& replay, const Cadence& cadence, Events events);
    Attachment(const Attachment&) = delete;
    Attachment& operator=(const Attachment&) = delete;
    ~Attachment();

    // From now on it is given every entry after its last seal.
    void start_replay();

   private:
    friend Ordering;

    Ordering& ordering_;
    Replay& replay_;
    const Cadence& cadence_;
    Events events_;
    bool replays_ = false;
  };

  Ordering(Context& context, BodyStore& bodies, BodyExchange& exchange,
           std::shared_ptr<store::OrderLog> log, LogContents contents,
           const std::vector<SignedClock>& clocks, ValidatorId old_disks);

  // A silent validator is as if cut off. It is silent at first.
  void set_silent(bool is_silent);
  bool is_silent() const { return is_silent_; }

  const order::Core& core() const { return core_; }
  // For telling the core something. Its output follows in a later task, shared with other events.
  order::Core& tell();
  void receive(ValidatorId from, order::Message message);

  // Without a ledger that replays, the core leads only to hand on its log, which does not count.
  bool leads() const { return replays() && core_.leader() == context_.self(); }
  bool has_room() const;  // For more entries.
  AckRoutes& ack_routes() { return ack_routes_; }
  EntryGate& gate() { return gate_; }
  const EntryGate& gate() const { return gate_; }
  const std::optional<std::string>& halt() const { return gate_.halt(); }
  std::optional<std::string> problem() const;  // A halt, or why it will not end an election.

 private:
  bool replays() const { return ledger_ != nullptr && ledger_->replays_; }
  uint64_t updates_lacked() const;  // By its log, of those that it knows.
  bool may_lead() const;
  void note_sealed_version();
  void describe_host();
  void drain();
  void report(const order::Output& output);
  void notice_leader();

  Context& context_;
  BodyStore& bodies_;
  LogKeeper log_;
  Notary notary_;
  EntryGate gate_;
  order::Core core_;
  AckRoutes ack_routes_{context_, bodies_, core_};
  Alarm drain_alarm_;
  Alarm wake_alarm_;  // Apart from the last, or each message would set a new timer.
  Attachment* ledger_ = nullptr;
  bool is_silent_ = true;
  uint64_t set_version_ = 0;                // Of the members that the core was last told.
  std::optional<uint64_t> sealed_version_;  // Of the set. None while the log's seals are missing.
  std::pair<order::Term, std::optional<ValidatorId>> known_leader_;
};

}  // namespace pledger::validator
