// Which validator gets the next copy of a call.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/loop.h"

namespace pledger::wallet {

// Every choice is drawn at random from the best rank, and none depends on what is sent.
class Roster {
 public:
  explicit Roster(size_t validators) : standings_(validators) {}

  // Any validator that has not failed lately.
  uint32_t explore(Instant now) const;
  // One that has just answered quickly, if there is one outside `taken`, which have kept the
  // call waiting for `waited`.
  uint32_t choose(Instant now, std::span<const uint32_t> taken, Duration waited) const;
  bool trusts_any(Instant now) const;

  void on_sent(uint32_t validator) { ++standings_[validator].copies_out; }
  void on_returned(uint32_t validator) { --standings_[validator].copies_out; }
  void on_answer(uint32_t validator, Instant now);
  void on_confirm(uint32_t validator, Instant now, Duration latency);
  // It failed, refused, or was overtaken by a later copy.
  void on_setback(uint32_t validator, Instant now);

 private:
  struct Standing {
    Instant trusted_until = Instant::min();
    Instant shunned_until = Instant::min();
    std::optional<Duration> confirm_latency;
    uint32_t copies_out = 0;
  };

  Duration slow_above(Instant now) const;

  std::vector<Standing> standings_;
};

}  // namespace pledger::wallet
