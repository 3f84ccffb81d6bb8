#pragma once

#include <deque>

#include "validator/commit/ordering.h"

namespace pledger::validator {

// On a follower, leaves a leader that keeps up its heartbeats and yet does not order a body, commit
// its log or close a seal, that dates an entry ahead, or that stays on after an act has removed it.
// The leader is first reminded of the body and can fetch it from here, so an origin cannot unseat a
// leader by sending it nothing.
class LeaderWatch {
 public:
  LeaderWatch(const Context& context, const BodyStore& bodies, Ordering& ordering, const Head& head)
      : context_(context), bodies_(bodies), ordering_(ordering), head_(head) {}

  void body_held(const BodyId& id);
  // For a new leader, and after fetching a seal, which may hold any of the bodies.
  void begin_again();
  void tick();

 private:
  struct Watched {
    BodyId id;
    Instant held_at;
    unsigned reminders = 0;
  };

  // What the log and the ledger had reached when a wait began.
  struct Awaited {
    order::Index entry = 0;
    ledger::Position end = 0;
  };

  bool is_stalled(Instant now);
  bool can_replace_unwanted(ValidatorId leader) const;
  void remind(ValidatorId leader);
  void leave(ValidatorId leader, std::string_view why);

  const Context& context_;
  const BodyStore& bodies_;
  Ordering& ordering_;
  const Head& head_;
  std::deque<Watched> watched_;  // Oldest first.
  unsigned looks_misdated_ = 0;
  unsigned looks_unwanted_ = 0;
  unsigned looks_stalled_ = 0;
  Awaited awaited_;
  Instant look_at_;
  unsigned leavings_ = 0;  // Lately.
  std::optional<Instant> left_at_;
};

}  // namespace pledger::validator
