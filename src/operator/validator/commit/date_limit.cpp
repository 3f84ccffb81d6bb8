#include "validator/commit/date_limit.h"

namespace pledger::validator {
namespace {

// The majority that dated an entry may since have lost a member. Clocks that are further apart than
// this can then hold the entry up until they reach its date.
constexpr uint64_t kDateToleranceMs = 120'000;
constexpr uint64_t kLatestTimeMs = INT64_MAX / 2;
constexpr Duration kClockAskGap = 200ms;

}  // namespace

DateLimit::Offset DateLimit::offset_of(uint64_t unix_time_ms) const {
  return Offset(std::min(unix_time_ms, kLatestTimeMs)) -
         std::chrono::floor<Offset>(context_.now().time_since_epoch());
}

uint64_t DateLimit::time_ms() const { return (offset_ - offset_of(0)).count(); }

void DateLimit::reached(uint64_t unix_time_ms) {
  offset_ = std::max(offset_, offset_of(unix_time_ms));
}

bool DateLimit::allows(uint64_t unix_time_ms) const {
  return unix_time_ms <= time_ms() + kDateToleranceMs;
}

void DateLimit::ask_peers() {
  if (context_.now() < ask_at_) return;
  ask_at_ = context_.now() + kClockAskGap;
  context_.broadcast(ClockReport{time_ms(), true});
}

void DateLimit::receive(ValidatorId from, const ClockReport& report) {
  if (report.wants_reply) context_.send(from, ClockReport{time_ms()});
  peers_[from] = offset_of(report.unix_time_ms);
  std::vector<Offset> offsets;
  for (const auto& [id, offset] : peers_) {
    if (context_.phase_of(id) == ledger::Phase::voting) offsets.push_back(offset);
  }
  std::ranges::sort(offsets, std::greater{});
  const size_t majority = context_.size() / 2 + 1;
  if (offsets.size() >= majority) offset_ = std::max(offset_, offsets[majority - 1]);
}

}  // namespace pledger::validator
