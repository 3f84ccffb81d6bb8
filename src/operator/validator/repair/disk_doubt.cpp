#include "validator/repair/disk_doubt.h"

namespace pledger::validator {
namespace {

// With too few peers to be heard, only after this long does it start without a file that holds no
// promise.
constexpr Duration kLongestDoubt = 120s;
constexpr Duration kStandingAskGap = 250ms;
constexpr Duration kProbeCountsFor = 2s;

}  // namespace

void DiskDoubt::receive(ValidatorId from, const Message& message) {
  const auto* sent = std::get_if<order::Message>(&message);
  if (sent == nullptr) return;
  watch_.hear(from, *sent, context_.now());
  const auto* probe = std::get_if<order::RequestVote>(&sent->body);
  if (probe == nullptr || !probe->electors) return;
  note(*probe);
  ask_for_standings();
}

void DiskDoubt::note(const order::RequestVote& probe) {
  if (context_.now() < furthest_until_ && is_behind(probe.last, furthest_.last)) return;
  furthest_ = probe;
  furthest_until_ = context_.now() + kProbeCountsFor;
}

// A voter whose log is behind a change does not campaign, but would vote for one that probes. It
// is asked only while there is such a one to elect. Any core answers a ping, in whatever term.
void DiskDoubt::ask_for_standings() {
  // An election that does not need this validator is left to end in a leader.
  if (context_.now() < ask_at_ || !furthest_.electors->has(context_.self())) return;
  ask_at_ = context_.now() + kStandingAskGap;
  for (const ValidatorId voter : furthest_.electors->all()) {
    if (voter != context_.self()) context_.send(voter, order::Message{.body = order::Ping{}});
  }
}

// During a change, the voters that an election needs are not those of the newest set.
order::Membership DiskDoubt::electors() const {
  if (context_.now() < furthest_until_) return *furthest_.electors;
  return {context_.validators()->voters()};
}

store::Doubt DiskDoubt::doubt() const {
  const Instant now = context_.now();
  if (watch_.others_can_mend(electors(), now)) return store::Doubt::none;
  return now - watch_.silent_since() < kLongestDoubt ? store::Doubt::all : store::Doubt::promises;
}

}  // namespace pledger::validator
