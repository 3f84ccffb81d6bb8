#include "service/clerks/throttle.h"

namespace pledger::service {
namespace {

// Each counted attempt costs a password hash, which bounds how many names this span can hold.
constexpr std::chrono::minutes kMemory{15};

}  // namespace

std::chrono::seconds Throttle::admit(const std::string& name) {
  forget_old();
  Attempts& attempts = attempts_[name];
  if (loop_.now() < attempts.next) {
    return std::chrono::ceil<std::chrono::seconds>(attempts.next - loop_.now());
  }
  attempts.next = loop_.now();
  if (++attempts.count >= kFreeAttempts) {
    const unsigned doublings = std::min(attempts.count - kFreeAttempts, 10U);
    attempts.next += std::min(std::chrono::seconds(2 << doublings), kLongestPause);
  }
  return {};
}

void Throttle::forget_old() {
  if (loop_.now() - swept_ < std::chrono::minutes(1)) return;
  swept_ = loop_.now();
  std::erase_if(attempts_, [&](const auto& entry) { return swept_ - entry.second.next > kMemory; });
}

}  // namespace pledger::service
