#pragma once

#include "store/coded/segment_cutter.h"
#include "validator/commit/ordering.h"

namespace pledger::validator {

// The leader's part in coding. It plans one segment at a time, and asks everyone what they hold.
// When enough report the same hash, a seal records the segment, and only then may whole copies go.
//
// A validator's shard of an unrecorded plan is replaced by its shard of the next plan for that
// index. So a leader plans only after it has replayed all that earlier leaders logged, never
// changes a plan, and counts only reports of its own term.
class CodingRounds {
 public:
  struct Events {
    Callback<const HoldingWanted&> ask_self;
    Task record_due;
    Callback<ledger::SealNumber> seal_damaged;
  };

  CodingRounds(Context& context, const Ordering& ordering, const Head& head,
               std::shared_ptr<const store::Archive> archive, Events events);

  void leader_changed();
  void progressed();
  void receive(ValidatorId from, const HoldingReport& report);
  void tick();

  // What the next seal should record. It must be proposed in the same task, since a holding counts
  // only if no later start of its holder comes before it in the log.
  std::optional<RecordSegment> due_record() const;
  ValidatorId may_fail() const;
  // Whether it leads, and more may be due for coding.
  bool has_work() const;

 private:
  struct Heard {
    HoldingReport report;
    Instant at;
  };

  bool is_active() const;
  bool codes_more() const;
  bool is_current(ValidatorId id, const Heard& heard) const;
  bool is_signed(ValidatorId holder, const CodedSegment& coded) const;
  void measure();
  void plan_if_due();
  void ask();

  Context& context_;
  const Ordering& ordering_;
  const Head& head_;
  std::shared_ptr<const store::Archive> archive_;
  Events events_;
  std::optional<order::Term> led_term_;
  order::Index earlier_entries_ = 0;  // Those of earlier leaders end here at the latest.
  store::SegmentCutter cutter_;
  bool measuring_ = false;
  std::optional<store::SegmentPlan> plan_;
  std::map<ValidatorId, Heard> heard_;
  Instant ask_at_;
  Lifetime lifetime_;
};

}  // namespace pledger::validator
