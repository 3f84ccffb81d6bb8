// Which validator gets the next copy of a call.
#pragma once

#include <span>

#include "wallet/link/pace.h"

namespace pledger::wallet {

// A Confirm goes to any validator that has not failed lately, so it explores. A record goes to one
// that has just answered quickly. Both are drawn at random, and neither depends on the content.
class Roster {
 public:
  explicit Roster(size_t validators) : standings_(validators) {}

  // Avoids `taken` while there is another.
  uint32_t choose(CallKind kind, Instant now, std::span<const uint32_t> taken) const;

  void on_answer(uint32_t validator, CallKind kind, Instant now, Duration latency);
  // It failed, refused, or was overtaken by a later copy.
  void on_setback(uint32_t validator, Instant now);

 private:
  struct Standing {
    Instant trusted_until = Instant::min();
    Instant shunned_until = Instant::min();
    Duration confirm_latency{};
  };
  enum class Rank : uint8_t { quick, untried, shunned, taken };

  Duration slow_above(Instant now) const;

  std::vector<Standing> standings_;
};

}  // namespace pledger::wallet
