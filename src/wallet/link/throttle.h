// Keeps a wallet from answering overload with more load.
#pragma once

#include <optional>

#include "base/loop.h"

namespace pledger::wallet {

// How many transactions a wallet may have between the start of a proof and its verdict. Each sign
// of strain cuts it by a share, and each prompt answer adds a little. A wallet whose transactions
// are already full gives way least, since it has nothing to gain by waiting. What it holds back is
// not yet proved, so it cannot go stale, and leaves in fuller transactions.
class Limit {
 public:
  size_t get(Instant now) const;
  bool was_cut_lately(Instant now) const;

  void on_submitted(Instant now);
  // For a copy that left at `sent`. Those that were out at the last cut count no more.
  void on_strain(Instant now, Instant sent, size_t requests, size_t proofs_running);
  void on_answer(Instant now, bool was_prompt);

 private:
  class Rate {
   public:
    double per_second(Instant now) const;
    void count(Instant now);

   private:
    double count_ = 0;
    Instant as_of_;
  };

  double size(Instant now) const;

  Rate submitted_;
  Rate answered_;
  double size_ = 0;
  std::optional<Instant> cut_at_;
  Instant needed_at_;  // When it was last cut, or came near to holding something back.
};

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
