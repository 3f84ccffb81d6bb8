#include "validator/history/shard_census.h"

namespace pledger::validator {
namespace {

constexpr Duration kCensusGap = 1s;
constexpr Duration kCensusLife = 5 * kCensusGap;
// So that a false offer cannot keep a validator from being ready.
constexpr size_t kMostFailuresOfGiver = 3;

}  // namespace

bool ShardCensus::is_before_recovery(const store::SegmentPlan& plan) const {
  const ledger::SignedUpdate* link = context_.validators()->last_recovery();
  return link != nullptr && plan.first <= link->recovery.value().terms.kept.number;
}

bool ShardCensus::is_gone(const store::SegmentPlan& plan) const {
  // Those that lack nothing speak only once they have heard this one.
  const bool has_heard_all = lacking_since_ && context_.now() - *lacking_since_ >= 3 * kCensusGap;
  const std::optional<ValidatorId> giver = giver_of(plan);
  if (!is_before_recovery(plan) || !has_heard_all) return false;
  if (giver && failures_of(*giver) < kMostFailuresOfGiver) return false;
  const ledger::ValidatorSet& set = *context_.validators();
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

size_t ShardCensus::count_holders(const SegmentRun& segments) const {
  const auto overlaps = [&](const SegmentRun& run) {
    return run.first <= segments.last && segments.first <= run.last;
  };
  return std::ranges::count_if(context_.validators()->voters(), [&](ValidatorId id) {
    const ShardsLacking* report = current_report(id);
    return report != nullptr && report->known > segments.last &&
           std::ranges::none_of(report->lacking, overlaps);
  });
}

std::optional<ValidatorId> ShardCensus::giver_of(const store::SegmentPlan& plan) const {
  std::optional<ValidatorId> best;
  if (!is_before_recovery(plan)) return best;
  for (const auto& [id, heard] : heard_) {
    const bool offers = current_report(id) != nullptr && heard.report.content_from <= plan.first;
    if (offers && (!best || failures_of(id) < failures_of(*best))) best = id;
  }
  return best;
}

size_t ShardCensus::failures_of(ValidatorId giver) const {
  return failures_.contains(giver) ? failures_.at(giver) : 0;
}

void ShardCensus::note_giver(ValidatorId giver, bool has_given) {
  failures_[giver] = has_given ? 0 : failures_of(giver) + 1;
}

bool ShardCensus::receive(ValidatorId from, ShardsLacking report) {
  const bool was_silent = current_report(from) == nullptr;
  heard_[from] = {std::move(report), context_.now()};
  return was_silent;
}

void ShardCensus::tick(ledger::SealNumber own_content_from, bool asks) {
  const Instant now = context_.now();
  if (now < report_at_ || context_.validators()->epoch() == 0) return;
  const bool lacks = inventory_.lost() + inventory_.gone() > 0;
  lacking_since_ = lacks ? std::optional(lacking_since_.value_or(now)) : std::nullopt;
  const auto awaits_word = [this](const auto& one) {
    const ShardsLacking* report = current_report(one.first);
    return report != nullptr && (report->asks || !report->lacking.empty());
  };
  if (!lacks && !asks && std::ranges::none_of(heard_, awaits_word)) return;
  report_at_ = now + kCensusGap;
  ShardsLacking report = inventory_.report();
  report.content_from = own_content_from;
  report.asks = asks;
  context_.broadcast(report);
}

}  // namespace pledger::validator
