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
