// Keeps a wallet from answering overload with more load.
#pragma once

#include "base/loop.h"

namespace pledger::wallet {

// Pays for every copy of a call after its first. Answers earn copies, and time earns a few, so a
// wallet that gets no answers sends little, however many calls it has.
class RetryBudget {
 public:
  static constexpr Duration kTimeForOne = std::chrono::milliseconds(250);

  explicit RetryBudget(Instant now);

  void on_answer();
  bool spend(Instant now);

 private:
  double copies_;
  Instant as_of_;
};

}  // namespace pledger::wallet
