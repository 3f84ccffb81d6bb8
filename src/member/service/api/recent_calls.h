// What recent calls have entered. When a group's leader changes, a member sends its unanswered
// calls again without their callers knowing. The old leader may have saved the first try, and the
// second must then be answered as that one would have been: as no repeat, and with no further
// round.
#pragma once

#include <deque>
#include <set>

#include "service/api/call.h"
#include "wallet/store/store.h"

namespace pledger::service {

// Every try of one call has the same value in this header. A call without it is not remembered.
inline constexpr const char* kCallHeader = "Pledger-Call";
// A try has this header if an earlier one may have taken effect.
inline constexpr const char* kInDoubtHeader = "Pledger-Call-In-Doubt";

// What such a try gets in place of an error which says that nothing was entered.
inline Error lost_with_its_leader() {
  return {"no_answer",
          "the wallet's leader changed before it answered, so the call may or may not have taken "
          "effect: send it again"};
}

// Used from the wallet's loop.
class RecentCalls {
 public:
  // Longer than any call waits for its answer. It counts afresh from a takeover.
  static constexpr std::chrono::minutes kMemory{2};

  RecentCalls(const Loop& loop, wallet::Store& store) : loop_(loop), store_(store) {}
  Result<> load();

  // `name` is that of a request or a file. Call `note` in the task that enters it, so that the
  // store has both or neither.
  void note(const Call& call, ByteView name);
  bool has_entered(const Call& call, ByteView name) const;

 private:
  using Mark = Digest<struct CallMarkTag>;
  struct Row {
    uint64_t number = 0;
    Mark mark;
  };

  static std::optional<Mark> mark_of(const Call& call, ByteView name);
  void remember(const Row& row);
  void forget_old();

  const Loop& loop_;
  wallet::Store& store_;
  std::deque<std::pair<Instant, Row>> rows_;  // The oldest first.
  std::set<Mark> marks_;
};

}  // namespace pledger::service
