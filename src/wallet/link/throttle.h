// Keeps a wallet from answering overload with more load.
#pragma once

#include <optional>

#include "base/loop.h"

namespace pledger::wallet {

// Tells an overloaded cluster from a few slow or busy validators, by whether most copies of the
// last second or so came back late or were turned away.
class Strain {
 public:
  // A queue this long serves nobody, and a validator gives up holding a call not much later.
  static constexpr Duration kLate = std::chrono::milliseconds(750);

  enum class Sign : uint8_t { late, busy };

  void on_sent(Instant now);
  void on_served(Instant now);
  // Returns whether the cluster is overloaded.
  bool on_strained(Sign sign, uint32_t validator, Instant now);

 private:
  void fade(Instant now);

  double sent_ = 0;
  double served_ = 0;
  double strained_ = 0;
  Instant as_of_;
  std::optional<uint32_t> last_strained_;
};

// How many records may be out at once. It starts wide open, halves when most come back late,
// grows slowly for a while after that, and is soon wide open again.
class Window {
 public:
  size_t out() const { return out_; }
  size_t size(Instant now) const;
  bool was_cut_lately(Instant now) const;
  void enter() { ++out_; }
  void leave() { --out_; }

  void on_answer(Instant now);
  // For a copy that went out at `sent`, while `waiting` records have not been sent. Copies that
  // were out together count once.
  void on_lateness(Instant now, Instant sent, size_t waiting);

 private:
  double size_ = 0;  // Since the last cut.
  size_t out_ = 0;
  std::optional<Instant> last_cut_;
  double floor_ = 0;
  Instant floor_until_ = Instant::min();
};

// How many records may be in hand, from the start of their proofs to their answers. Under overload
// it is what was answered in a little more than a proof's time, so a wallet slows down until
// answers come promptly, and what it holds back is not yet proved and cannot go stale.
class Admission {
 public:
  size_t limit(Instant now) const;

  void on_answer(Instant now);
  void on_overload(Instant now) { last_overload_ = now; }

 private:
  double answers_per_second(Instant now) const;

  double answers_ = 0;
  Instant as_of_;
  std::optional<Instant> last_overload_;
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
