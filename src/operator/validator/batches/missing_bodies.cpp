#include "validator/batches/missing_bodies.h"

#include <set>

namespace pledger::validator {
namespace {

constexpr Duration kFirstWait = 15ms;
constexpr Duration kRetryWait = 100ms;
constexpr Duration kLongestPostponement = 150ms;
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
  const bool leader_first = missing.size() <= kFewEnoughForLeader;
  std::map<BodyId, Wait> waits;
  std::vector<BodyId> from_leader;
  std::vector<BodyId> from_any;
  postpone_those_behind_arrivals(missing);
  for (const BodyId& id : missing) {
    const auto known = waits_.find(id);
    Wait wait = known != waits_.end() ? known->second
                                      : Wait{std::max(now + kFirstWait, coming_until_), now};
    wait.place = waits.size();
    if (wait.until <= now && !exchange_.is_receiving_surplus()) {
      wait.asked_leader = leader && (wait.tries == 0 ? leader_first : !wait.asked_leader);
      (wait.asked_leader ? from_leader : from_any).push_back(id);
      wait.until = now + kRetryWait * (1 << std::min(wait.tries++, kMaxDoublings));
    }
    waits[id] = wait;
  }
  waits_ = std::move(waits);
  if (!from_leader.empty()) exchange_.fetch(*leader, std::move(from_leader));
  if (from_any.empty()) return;
  if (const auto peers = context_.reachable_peers(); !peers.empty()) {
    exchange_.fetch(any_of(peers), std::move(from_any));
  }
}

}  // namespace pledger::validator
