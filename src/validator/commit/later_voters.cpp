#include "validator/commit/later_voters.h"

namespace pledger::validator {
namespace {

constexpr Duration kVotersReportGap = 500ms;  // Longer than an election, which so costs no more.
static_assert(LaterVoters::kTimeToHear >= 2 * kVotersReportGap);

}  // namespace

void LaterVoters::report_if_due() {
  const Instant now = context_.now();
  if (!core_.leader() && now < report_at_) return;
  report_at_ = now + kVotersReportGap;
  const ledger::ValidatorSet& set = *context_.validators();
  if (core_.leader() || set.version() == 0 || !core_.membership().has(context_.self())) return;
  for (const ValidatorId peer : set.members()) {
    if (peer != context_.self()) {
      context_.send(peer, VotersReport{core_.last(), core_.membership()});
    }
  }
}

void LaterVoters::receive(const VotersReport& report) {
  const Instant now = context_.now();
  if (report.membership == core_.membership() || !is_behind(core_.last(), report.last)) return;
  if (now < heard_until_ && is_behind(report.last, furthest_)) return;
  furthest_ = report.last;
  heard_until_ = now + kReportLife;
}

bool LaterVoters::outrank(order::Point log) const {
  const Instant now = context_.now();
  return now < heard_until_ && is_behind(log, furthest_) &&
         core_.status(now).standing != order::Standing::trusted;
}

}  // namespace pledger::validator
