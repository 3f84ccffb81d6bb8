#include "order/link_watch.h"

#include <algorithm>
#include <set>

#include "order/quorum.h"

namespace pledger::order {
namespace {

constexpr Duration kLinkReportGap = std::chrono::seconds(1);
constexpr Duration kLinkReportLife = 3 * kLinkReportGap;

// For each voter that counts, those of the others that it has no link to.
using Gaps = std::map<NodeId, std::set<NodeId>>;

// Any survivor may have the longest log, and must then reach a majority. So the voter with the most
// gaps sets the margin, unless more is left by counting it as failed.
NodeId margin_with(Gaps gaps, const JointQuorum& quorum) {
  NodeId best = 0;
  while (const auto spare = quorum.margin([&](NodeId id) { return gaps.contains(id); })) {
    const auto worst =
        std::ranges::max_element(gaps, {}, [](const auto& one) { return one.second.size(); });
    best = std::max<NodeId>(best, *spare - std::min<size_t>(*spare, worst->second.size()));
    if (worst->second.empty()) break;
    for (const NodeId other : worst->second) gaps.at(other).erase(worst->first);
    gaps.erase(worst);
  }
  return best;
}

}  // namespace

void LinkWatch::tick(Instant now) {
  std::erase_if(heard_, [&](const auto& one) { return now >= one.second.until; });
  const std::optional<NodeId> leader = core_.leader();
  if (!leader) return;
  const bool leads = leader == self_;
  LinkReport report = leads ? LinkReport{.may_fail = margin(now)} : LinkReport{unlinked()};
  const bool is_due = report != LinkReport{} && (now >= repeat_at_ || core_.term() != sent_in_);
  if (report == sent_ && !is_due) return;
  for (const NodeId to : leads ? core_.membership().all() : NodeIds{*leader}) {
    if (to != self_) ports_.send(to, report);
  }
  sent_ = std::move(report);
  sent_in_ = core_.term();
  repeat_at_ = now + kLinkReportGap;
}

void LinkWatch::receive(NodeId from, LinkReport report, Instant now) {
  heard_.erase(from);
  if (report != LinkReport{}) heard_[from] = {std::move(report), now + kLinkReportLife};
}

NodeIds LinkWatch::unlinked() const {
  NodeIds voters = core_.membership().all();
  std::erase_if(voters, [&](NodeId id) { return id == self_ || ports_.reaches(id); });
  return voters;
}

NodeIds LinkWatch::unlinked_at(NodeId follower) const {
  const auto heard = heard_.find(follower);
  return heard == heard_.end() ? NodeIds{} : heard->second.report.unlinked;
}

// On the leader. One end's word is enough, since the other's report may have been lost.
std::optional<NodeId> LinkWatch::margin(Instant now) const {
  const auto has_gap = [](const auto& one) { return !one.second.report.unlinked.empty(); };
  if (std::ranges::none_of(heard_, has_gap)) return std::nullopt;
  Gaps gaps;
  for (const NodeId id : core_.membership().all()) {
    if (core_.trusted_nonce(id, now)) gaps[id];
  }
  for (const auto& [from, heard] : heard_) {
    for (const NodeId to : heard.report.unlinked) {
      if (from == to || !gaps.contains(from) || !gaps.contains(to)) continue;
      gaps[from].insert(to);
      gaps[to].insert(from);
    }
  }
  return margin_with(std::move(gaps), JointQuorum(core_.membership(), {}));
}

Status LinkWatch::status(Instant now) const {
  Status status = core_.status(now);
  const auto limit_to = [&](std::optional<NodeId> most) {
    if (most) status.may_fail = std::min(status.may_fail, *most);
  };
  if (status.leader == self_) limit_to(margin(now));
  if (const auto word = heard_.find(status.leader.value_or(self_)); word != heard_.end()) {
    limit_to(word->second.report.may_fail);
  }
  // Until the leader's word comes.
  if (const NodeIds gaps = unlinked(); !gaps.empty() && status.membership.has(self_)) {
    const JointQuorum quorum(status.membership, {});
    limit_to(quorum.margin([&](NodeId id) { return id != gaps.front(); }).value_or(0));
  }
  return status;
}

}  // namespace pledger::order
