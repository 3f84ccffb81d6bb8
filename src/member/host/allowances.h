#pragma once

#include <map>
#include <string>

#include "relay/allowance.h"
#include "service/api/slots.h"

namespace pledger::host {

// An allowance for each source of calls, so that none can use up another's.
class Allowances {
 public:
  Allowances(double amount, Duration period) : amount_(amount), period_(period) {}

  // It is good until the next call.
  relay::Allowance& of(const std::string& source, Instant now) {
    if (now >= next_sweep_) {
      next_sweep_ = now + period_;
      std::erase_if(by_source_, [&](const auto& entry) { return entry.second.is_unused(now); });
    }
    return by_source_.try_emplace(source, amount_, period_).first->second;
  }

 private:
  const double amount_;
  const Duration period_;
  std::map<std::string, relay::Allowance> by_source_;
  Instant next_sweep_;
};

// Likewise, a bound on each source's open calls. Any thread may drop a slot.
class SlotsBySource {
 public:
  explicit SlotsBySource(long count) : count_(count) {}

  Result<service::Slots::Slot> take(const std::string& source) {
    std::erase_if(by_source_, [](const auto& entry) { return entry.second.is_unused(); });
    return by_source_.try_emplace(source, count_).first->second.take();
  }

 private:
  const long count_;
  std::map<std::string, service::Slots> by_source_;
};

}  // namespace pledger::host
