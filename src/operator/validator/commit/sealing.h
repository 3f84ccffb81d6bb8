#pragma once

#include "validator/commit/ordering.h"

namespace pledger::validator {

// On the leader, closes a seal once something has committed. A seal is proposed kSealGap after the
// one before, and later by as much as that one was held up. So at any distance the window of 64
// lasts about 16 s, and a stall or a change of leader does not shorten it.
//
// A seal is dated by a majority of the validators' clocks, and always later than the one before.
//
// When a period ends, the leader seals what it ordered in time, dated just before the end, and then
// closes an empty seal. It orders nothing meanwhile, so the state there is that of the end itself.
class Sealing {
 public:
  static constexpr Duration kSealGap = 250ms;

  // Each gives what the next seal should record, if anything.
  struct DueRecords {
    std::function<std::optional<ledger::Format>()> format;
    std::function<std::optional<RecordSegment>()> segment;
    std::function<std::optional<ledger::SignedUpdate>()> update;
    std::function<bool()> call_off;
  };

  Sealing(Context& context, Ordering& ordering, const Replay& replay, DueRecords due);

  void progressed(const Progress& progress);
  void leader_changed();
  void tick();
  bool lets_order_at(uint64_t time_ms) const;
  bool has_replayed_all_seals()
      const;  // It leads, and no seal is still on its way through the log.
  void record_is_due() { alarm_.ring_by(next_); }
  // Has the leader close this seal, if it is the next, even with nothing in it.
  void want(ledger::SealNumber number);
  void receive(const EmptySealWanted& wanted);

 private:
  uint64_t next_time_ms() const;
  bool is_period_over(uint64_t time_ms) const;
  bool has_work() const;
  bool seals_even_if_empty() const;
  Command command_at(uint64_t time_ms) const;
  void propose();

  Context& context_;
  Ordering& ordering_;
  const Replay& replay_;
  DueRecords due_;
  order::Index last_seal_bound_ = 0;          // No seal in the log comes after this entry.
  order::Index inherited_ = 0;                // The last entry of the log when the leader changed.
  std::optional<uint64_t> closed_period_ms_;  // This leader has sealed all from before that end.
  ledger::SealNumber wanted_ = 0;
  std::optional<Instant> proposed_at_;  // Of its own seal that has yet to be replayed.
  TypicalTime time_at_home_;            // What such a seal takes beyond the round trip.
  Instant next_;
  Alarm alarm_;
};

}  // namespace pledger::validator
