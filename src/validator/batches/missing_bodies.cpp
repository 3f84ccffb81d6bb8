#include "validator/batches/missing_bodies.h"

namespace pledger::validator {
namespace {

constexpr Duration kFirstWait = 15ms;
constexpr Duration kRetryWait = 100ms;
constexpr unsigned kMaxDoublings = 2;
// The leader surely holds a body, but a follower that lacks many should burden another first.
constexpr size_t kFewEnoughForLeader = 32;

}  // namespace

void MissingBodies::poll(const std::vector<BodyId>& missing, std::optional<ValidatorId> leader) {
  const Instant now = context_.now();
  const bool leader_first = missing.size() <= kFewEnoughForLeader;
  std::map<BodyId, Wait> waits;
  std::vector<BodyId> from_leader;
  std::vector<BodyId> from_any;
  for (const BodyId& id : missing) {
    const auto known = waits_.find(id);
    Wait wait = known != waits_.end() ? known->second : Wait{now + kFirstWait};
    if (wait.until <= now) {
      (leader && leader_first == (wait.tries % 2 == 0) ? from_leader : from_any).push_back(id);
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
