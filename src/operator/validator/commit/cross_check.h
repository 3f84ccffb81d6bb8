#pragma once

#include <map>

#include "validator/commit/ack_routes.h"
#include "validator/commit/replay.h"
#include "validator/timing.h"

namespace pledger::validator {

// Finds how far a second validator's replay has given the same results as this one's. Nothing
// beyond that is told to a client, so one validator that goes wrong gives no wrong answer.
//
// The leader sends its mark unasked to whoever will need it, with the commit notice. An origin
// that finds its commits sooner has its checker's instead. Others are asked only when that is late
// or differs, and by the leader itself.
class CrossCheck {
 public:
  CrossCheck(Context& context, const Head& head, const AckRoutes& routes, KnownLeader leader,
             Task on_advance);

  order::Index through() const { return through_; }
  // Whether a peer gave the same receipts for this entry, which is no later than `through`. One
  // that vouched only for a later seal may not have.
  bool has_compared_receipts(order::Index index) const { return index > uncompared_through_; }
  // Whether something has waited so long that clients had better go elsewhere.
  bool is_stuck() const;

  // An answer waits on this entry, which has been replayed here.
  void want(order::Index index);
  void progressed(const Progress& progress);
  void receive(ValidatorId from, const Mark& mark);
  void receive(ValidatorId from, const MarkWanted& wanted);

 private:
  void compare(const Mark& mark);
  bool leads() const { return leader_() == context_.self(); }
  void volunteer(const Progress& progress) const;
  bool reply(ValidatorId to, const MarkWanted& wanted) const;
  bool agrees(const Mark& mark) const;
  order::Index end_of_seal(order::Index first, order::Index last) const;
  void accept(const Mark& mark);
  void advance_to(order::Index index);
  void ask();
  void ask_if_late();

  Context& context_;
  const AckRoutes& routes_;
  KnownLeader leader_;
  Task on_advance_;
  order::Index through_ = 0;
  order::Index uncompared_through_ = 0;
  std::map<order::Index, Mark> own_;         // The newest.
  std::map<order::Index, Mark> early_;       // From peers that are ahead.
  std::map<ValidatorId, MarkWanted> asked_;  // By peers that are ahead.
  std::map<order::Index, Instant> wanted_;   // Since when.
  std::optional<ValidatorId> quickest_;      // The follower whose mark last came first.
  Alarm alarm_;
};

}  // namespace pledger::validator
