#include "validator/commit/leader_watch.h"

#include <spdlog/spdlog.h>

namespace pledger::validator {
namespace {

constexpr Duration kBodyIsLateAfter = 1s;
// Patience is counted in looks and not in time, so that a pause of this validator uses up none.
constexpr Duration kLeaderLookGap = 500ms;
constexpr unsigned kLooksOfPatience = 4;
constexpr unsigned kLooksForRemoval = 20;
// A sound leader whose disk or replay is stuck has resigned by then.
constexpr unsigned kLooksForProgress = 10;
// The leader fetches what it lacks from everyone who reminds it, over a link that may be full.
constexpr size_t kBodiesInReminder = 4;

constexpr Duration kFirstStay = 5s;
constexpr unsigned kMostStayDoublings = 5;
constexpr Duration kLeavingsRemembered = 10min;

}  // namespace

void LeaderWatch::body_held(const BodyId& id) { watched_.push_back({id, context_.now()}); }

void LeaderWatch::begin_again() {
  watched_.clear();
  looks_misdated_ = looks_unwanted_ = looks_stalled_ = 0;
  awaited_ = {};
}

void LeaderWatch::tick() {
  const Instant now = context_.now();
  if (now < look_at_) return;
  look_at_ = now + kLeaderLookGap;
  const std::optional<ValidatorId> leader = ordering_.core().leader();
  if (!leader || ordering_.leads() || ordering_.halt() || !ordering_.has_room())
    return begin_again();
  looks_misdated_ = ordering_.gate().refuses_a_date() ? looks_misdated_ + 1 : 0;
  if (looks_misdated_ > kLooksOfPatience) return leave(*leader, "has dated an entry ahead");
  looks_stalled_ = is_stalled(now) ? looks_stalled_ + 1 : 0;
  if (looks_stalled_ > kLooksForProgress) leave(*leader, "commits or seals nothing");
  looks_unwanted_ = can_replace_unwanted(*leader) ? looks_unwanted_ + 1 : 0;
  if (looks_unwanted_ > kLooksForRemoval) leave(*leader, "has not carried out its own removal");
  std::erase_if(watched_, [&](const Watched& one) { return !bodies_.is_loose(one.id); });
  if (ordering_.core().available(now)) remind(*leader);
}

// A wait ends only with what it began for, so a leader gains nothing by committing a little now and
// then. One that sends no entries could also keep its followers from taking work, by claiming to
// lack a quorum or to be far ahead. A follower that is merely behind sees its own log grow.
bool LeaderWatch::is_stalled(Instant now) {
  const order::Status status = ordering_.core().status(now);
  if (status.standing != order::Standing::trusted || status.is_stuck) return false;
  const bool is_idled = !ordering_.core().available(now) && status.last == awaited_.entry;
  const bool lacks_seal = head_.seal.end < awaited_.end && head_.applied >= awaited_.entry;
  if (is_idled || lacks_seal || status.commit < awaited_.entry) return true;
  awaited_ = {status.last, head_.end};
  return false;
}

// A sound leader may be waiting for joiners, but then its successor waits just as well.
bool LeaderWatch::can_replace_unwanted(ValidatorId leader) const {
  const auto is_wanted = [&](ValidatorId id) {
    return std::ranges::count(head_.validators->wanted, id) > 0;
  };
  const order::NodeIds& voters = ordering_.core().membership().voters;
  return !is_wanted(leader) &&
         ledger::is_majority(std::ranges::count_if(voters, is_wanted), voters.size());
}

void LeaderWatch::remind(ValidatorId leader) {
  Proposal late;
  for (Watched& one : watched_) {
    if (context_.now() - one.held_at < kBodyIsLateAfter || late.ids.size() == kBodiesInReminder)
      break;
    ++one.reminders;
    late.ids.push_back(one.id);
  }
  if (late.ids.empty()) return;
  context_.send(leader, late);
  if (watched_.front().reminders > kLooksOfPatience) leave(leader, "does not order a batch");
}

// It stays ever longer in between, so that where every leader is slow one still gets work done.
void LeaderWatch::leave(ValidatorId leader, std::string_view why) {
  const Instant now = context_.now();
  if (left_at_) {
    if (now - *left_at_ < kFirstStay * (1U << std::min(leavings_, kMostStayDoublings))) return;
    leavings_ = now - *left_at_ < kLeavingsRemembered ? leavings_ + 1 : 0;
  }
  left_at_ = now;
  spdlog::warn("validator {} leads and {}, so this one asks for another leader", leader, why);
  ordering_.tell().leave_leader(now);
}

}  // namespace pledger::validator
