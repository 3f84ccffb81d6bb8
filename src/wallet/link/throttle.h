// Keeps a wallet from answering overload with more load.
#pragma once

#include <optional>

#include "base/loop.h"

namespace pledger::wallet {

// How many records may be out at once. It halves when they come back late or are turned away, and
// grows with each answer, slowly for a while after that.
class Window {
 public:
  // A queue this long serves nobody, and a validator gives up holding a call not much later.
  static constexpr Duration kLate = std::chrono::milliseconds(750);

  size_t out() const { return out_; }
  bool has_room() const { return out_ < static_cast<size_t>(size_); }
  bool was_cut_lately(Instant now) const;
  void enter() { ++out_; }
  void leave() { --out_; }

  // `is_full` tells whether the window was holding anything back.
  void on_answer(Instant now, Instant sent, bool is_full);
  // For a copy that went out at `sent`. Copies that were out together count once.
  void on_congestion(Instant now, Instant sent);

 private:
  static constexpr double kUsual = 128;

  double size_ = kUsual;
  size_t out_ = 0;
  std::optional<Instant> last_cut_;
};

// Pays for copies of a call after its first. Answers earn them, and time earns a few.
class Budget {
 public:
  struct Terms {
    double for_each_answer = 0;
    double most = 0;
    Duration interval;  // Time earns one in each, up to `allowance`.
    double allowance = 0;
  };

  Budget(const Terms& terms, Instant now) : terms_(terms), copies_(terms.allowance), as_of_(now) {}

  void on_answer();
  bool spend(Instant now);
  Duration interval() const { return terms_.interval; }

 private:
  Terms terms_;
  double copies_;
  Instant as_of_;
};

}  // namespace pledger::wallet
