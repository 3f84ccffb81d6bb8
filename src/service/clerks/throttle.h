#pragma once

#include <map>
#include <string>

#include "base/loop.h"

namespace pledger::service {

// Slows the guessing of passwords. Known and unknown names are treated alike.
class Throttle {
 public:
  static constexpr unsigned kFreeAttempts = 5;
  // Short, since anyone can make a clerk wait by guessing under that clerk's name.
  static constexpr std::chrono::seconds kLongestPause{60};

  explicit Throttle(const Loop& loop) : loop_(loop) {}

  // Counts an attempt before its password is checked, so that guesses in parallel gain nothing.
  // Returns how long the name must still wait, in which case nothing was counted.
  std::chrono::seconds admit(const std::string& name);
  void on_success(const std::string& name) { attempts_.erase(name); }

 private:
  struct Attempts {
    unsigned count = 0;
    Instant next;
  };

  void forget_old();

  const Loop& loop_;
  std::map<std::string, Attempts> attempts_;
  Instant swept_;
};

}  // namespace pledger::service
