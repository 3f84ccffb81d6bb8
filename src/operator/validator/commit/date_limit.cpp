#include "validator/commit/date_limit.h"

namespace pledger::validator {
namespace {

constexpr uint64_t kLatestTimeMs = INT64_MAX / 2;
constexpr Duration kClockAskGap = 200ms;
// Or clocks that were wrong one after another would add up to a majority.
constexpr Duration kClockReportLasts = 10s;

}  // namespace

DateLimit::Offset DateLimit::offset_of(uint64_t unix_time_ms) const {
  return Offset(std::min(unix_time_ms, kLatestTimeMs)) -
         std::chrono::floor<Offset>(context_.now().time_since_epoch());
}

uint64_t DateLimit::time_at(Offset offset) const { return (offset - offset_of(0)).count(); }

uint64_t DateLimit::own_time_ms() const {
  return std::max(context_.calendar.unix_time_ms(), time_at(offset_));
}

uint64_t DateLimit::reported_time_ms() const {
  std::vector<Offset> offsets;
  for (const auto& [id, report] : peers_) {
    if (context_.phase_of(id) == ledger::Phase::voting &&
        context_.now() - report.heard_at < kClockReportLasts) {
      offsets.push_back(report.offset);
    }
  }
  std::ranges::sort(offsets, std::greater{});
  const size_t majority = context_.size() / 2 + 1;
  return offsets.size() >= majority ? time_at(offsets[majority - 1]) : 0;
}

uint64_t DateLimit::time_ms() const {
  return std::max(
      {own_time_ms(), reported_time_ms(), std::min(evidence_.time_ms(), kLatestTimeMs)});
}

void DateLimit::reached(uint64_t unix_time_ms) {
  offset_ = std::max(offset_, offset_of(unix_time_ms));
}

bool DateLimit::allows(uint64_t unix_time_ms) const {
  return unix_time_ms <= time_ms() + kToleranceMs;
}

void DateLimit::took(uint64_t unix_time_ms) { reached(std::min(unix_time_ms, time_ms())); }

void DateLimit::ask_peers() {
  if (context_.now() < ask_at_) return;
  ask_at_ = context_.now() + kClockAskGap;
  context_.broadcast(ClockReport{own_time_ms(), true});
}

void DateLimit::receive(ValidatorId from, const ClockReport& report) {
  peers_[from] = {offset_of(report.unix_time_ms), context_.now()};
  if (!report.wants_reply) return;
  context_.send(from, ClockReport{own_time_ms()});
  evidence_.show_if_later(from, report.unix_time_ms);
}

}  // namespace pledger::validator
