#include "validator/history/shard_census.h"

namespace pledger::validator {
namespace {

constexpr Duration kCensusGap = 1s;
constexpr Duration kCensusLife = 5 * kCensusGap;

bool covers(const std::vector<SegmentRun>& runs, store::SegmentIndex index) {
  return std::ranges::any_of(
      runs, [&](const SegmentRun& run) { return run.first <= index && index <= run.last; });
}

}  // namespace

bool ShardCensus::is_gone(const store::SegmentPlan& plan) const {
  const ledger::ValidatorSet& set = *context_.validators();
  const ledger::SignedUpdate* link = set.last_recovery();
  if (link == nullptr || plan.first > link->recovery.value().terms.kept.number) return false;
  size_t may_hold = 0;
  size_t gave_up = 0;
  for (const ValidatorId id : set.members()) {
    if (id == context_.self() || !plan.shard_of(id)) continue;
    const ShardsLacking* report = current_report(id);
    may_hold += report == nullptr || !covers(report->lacking, plan.index);
    gave_up += report != nullptr && set.phase_of(id) == ledger::Phase::voting &&
               covers(report->gone, plan.index);
  }
  // One that restarts while another is down cannot count for itself. Half of the voters include a
  // sound one.
  return may_hold < plan.needed || 2 * gave_up >= set.voters().size();
}

const ShardsLacking* ShardCensus::current_report(ValidatorId id) const {
  const auto heard = heard_.find(id);
  const bool is_current = heard != heard_.end() && context_.now() - heard->second.at < kCensusLife;
  return is_current ? &heard->second.report : nullptr;
}

void ShardCensus::receive(ValidatorId from, ShardsLacking report) {
  heard_[from] = {std::move(report), context_.now()};
}

void ShardCensus::tick() {
  if (context_.now() < report_at_ || context_.validators()->epoch() == 0) return;
  if (inventory_.lost() + inventory_.gone() == 0) return;
  report_at_ = context_.now() + kCensusGap;
  context_.broadcast(inventory_.report());
}

}  // namespace pledger::validator
