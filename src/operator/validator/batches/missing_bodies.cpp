#include "validator/batches/missing_bodies.h"

#include <set>

#include "validator/batches/regions.h"

namespace pledger::validator {
namespace {

constexpr Duration kFirstWait = 15ms;
constexpr Duration kRetryWait = 100ms;
constexpr Duration kLongestPostponement = 150ms;
constexpr Duration kLongestGapInSeals = 500ms;
constexpr Duration kLongestWaitBehindSeals = 3s;  // Any peer can go on sending fragments.
constexpr Duration kLongestWaitForFetcher = 3s;
constexpr unsigned kMaxDoublings = 2;
// The leader surely holds a body, but a follower that lacks many should burden another first.
constexpr size_t kFewEnoughForLeader = 32;

}  // namespace

// On a full link entries overtake their bodies, and asking for those would bring each twice and so
// keep it full. Bodies come in about the entries' order, so one that is overtaken is still asked
// for.
void MissingBodies::postpone_those_behind_arrivals(const std::vector<BodyId>& missing) {
  const Instant now = context_.now();
  if (now - std::exchange(polled_at_, now) > kLongestPostponement) return;
  const std::set<BodyId> still_missing(missing.begin(), missing.end());
  const Wait* first_arrived = nullptr;
  for (const auto& [id, wait] : waits_) {
    if (still_missing.contains(id)) continue;
    if (first_arrived == nullptr || wait.place < first_arrived->place) first_arrived = &wait;
  }
  if (first_arrived == nullptr) return;
  coming_until_ = now + std::min(now - first_arrived->missing_since, kLongestPostponement);
  for (auto& [id, wait] : waits_) {
    const bool is_behind = wait.tries > 0 || wait.place > first_arrived->place;
    if (is_behind) wait.until = std::max(wait.until, coming_until_);
  }
}

void MissingBodies::poll(const std::vector<BodyId>& missing, std::optional<ValidatorId> leader) {
  const Instant now = context_.now();
  // A body that is only a little late comes sooner than any answer from a far leader.
  const Duration in_queues = 2 * context_.distances.queue();
  const Duration first_wait =
      in_queues +
      std::max(kFirstWait, (leader ? context_.distances.to(*leader) : Duration{}).value_or(0s) / 4);
  // If the leader is far, all of a region that has been away may be asking for as many.
  const bool is_leader_far = leader && context_.distances.to(*leader) > width_of_region(context_);
  const unsigned tries_before_leader =
      missing.size() <= kFewEnoughForLeader ? 0 : (is_leader_far ? 2 : 1);
  const std::optional<ValidatorId> fetcher = is_leader_far ? fetcher_of_region() : std::nullopt;
  std::map<BodyId, Wait> waits;
  std::map<ValidatorId, std::vector<BodyId>> asks;
  // These two are drawn once one is needed.
  std::optional<ValidatorId> near;
  std::optional<ValidatorId> any;
  postpone_those_behind_arrivals(missing);
  for (const BodyId& id : missing) {
    const auto known = waits_.find(id);
    Wait wait = known != waits_.end() ? known->second
                                      : Wait{std::max(now + first_wait, coming_until_), now};
    wait.place = waits.size();
    const bool is_behind_seals =
        now < context_.fetches_seals_until ||
        (wait.tries > 0 && now < context_.seals_came_at + kLongestGapInSeals &&
         now < wait.missing_since + kLongestWaitBehindSeals);
    if (fetcher && now < wait.missing_since + kLongestWaitForFetcher) {
      if (wait.until <= now) {
        asks[*fetcher].push_back(id);
        wait.until = now + kRetryWait;
      }
    } else if (wait.until <= now && !is_behind_seals && !exchange_.is_receiving_surplus()) {
      wait.asked_leader = leader && wait.tries >= tries_before_leader && !wait.asked_leader;
      // A whole region may lack it, so after one try there any peer will do.
      const bool stays_near = !wait.asked_leader && !std::exchange(wait.asked_near, true);
      std::optional<ValidatorId>& other = stays_near ? near : any;
      if (!wait.asked_leader && !other) other = draw_holder(stays_near);
      const std::optional<ValidatorId> holder = wait.asked_leader ? leader : other;
      wait.until = now + (kRetryWait + in_queues) * (1 << std::min(wait.tries++, kMaxDoublings));
      if (holder) {
        asks[*holder].push_back(id);
        wait.until += context_.distances.to(*holder).value_or(0s);
      }
    }
    waits[id] = wait;
  }
  for (const auto& [id, wait] : std::exchange(waits_, std::move(waits))) {
    if (wait.tries > 0 && !waits_.contains(id)) exchange_.report_late(id);
  }
  for (auto& [holder, ids] : asks) exchange_.fetch(holder, std::move(ids));
}

// On full links a region mostly lacks the same bodies. Its first validator then fetches them from
// abroad, and the others ask that one. None for that validator itself.
std::optional<ValidatorId> MissingBodies::fetcher_of_region() const {
  if (!context_.distances.are_links_full()) return std::nullopt;
  const Duration width = width_of_region(context_);
  for (const ValidatorId peer : context_.reachable_peers()) {
    if (peer < context_.self() && context_.distances.is_serving(peer) &&
        context_.distances.to(peer) <= width) {
      return peer;
    }
  }
  return std::nullopt;
}

std::optional<ValidatorId> MissingBodies::draw_holder(bool is_near) const {
  std::vector<ValidatorId> peers = context_.reachable_peers();
  if (peers.empty()) return std::nullopt;
  if (is_near) peers = in_nearest_region(context_, std::move(peers));
  const auto is_out = [&](ValidatorId peer) { return !context_.distances.is_serving(peer); };
  if (is_near && !std::ranges::all_of(peers, is_out)) std::erase_if(peers, is_out);
  return any_of(peers);
}

}  // namespace pledger::validator
