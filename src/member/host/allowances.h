#pragma once

#include <map>
#include <string>

#include "relay/allowance.h"

namespace pledger::host {

// An allowance for each client's address, so that none can use up another's.
class Allowances {
 public:
  Allowances(double amount, Duration period) : amount_(amount), period_(period) {}

  // It is good until the next call.
  relay::Allowance& of(const std::string& address, Instant now) {
    if (now >= next_sweep_) {
      next_sweep_ = now + period_;
      std::erase_if(by_address_, [&](const auto& entry) { return entry.second.is_unused(now); });
    }
    return by_address_.try_emplace(address, amount_, period_).first->second;
  }

 private:
  const double amount_;
  const Duration period_;
  std::map<std::string, relay::Allowance> by_address_;
  Instant next_sweep_;
};

}  // namespace pledger::host
