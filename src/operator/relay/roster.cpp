#include "relay/roster.h"

#include <algorithm>

#include "crypto/random.h"
#include "protocol/second_word.h"

namespace pledger::relay {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLongestElection = 1500ms;
constexpr Duration kDistancePeriod = 10s;
constexpr Duration kQueueOfFullLink = 40ms;
constexpr Duration kLinksStayFull = 10s;
constexpr Duration kUnknownDistance = 1min;

}  // namespace

Roster::Roster(ledger::SharedSet validators) { follow(std::move(validators)); }

ledger::SharedSet Roster::validators() const {
  const std::scoped_lock lock(mutex_);
  return validators_;
}

void Roster::follow(ledger::SharedSet validators) {
  const std::scoped_lock lock(mutex_);
  validators_ = std::move(validators);
  // A recovery may take ids back, while requests to them are out.
  standings_.resize(std::max(standings_.size(), validators_->ever().size()));
  distances_.resize(standings_.size());
  rewrite_detours();
}

void Roster::on_measured(ValidatorId id, Duration round_trip, Duration time_abroad, Instant now) {
  const std::scoped_lock lock(mutex_);
  Distance& distance = distances_.at(id);
  if (now >= distance.period_began + kDistancePeriod) {
    distance = {
        .period_began = now, .least_before = distance.least, .was_queued = distance.was_queued};
  }
  const Duration least = std::min({distance.least, distance.least_before, round_trip});
  const bool is_queued = least >= protocol::kAsNear && round_trip > least + kQueueOfFullLink;
  if (std::exchange(distance.was_queued, is_queued) && is_queued)
    links_full_until_ = now + kLinksStayFull;
  if (round_trip >= distance.least && time_abroad == distance.time_abroad) return;
  distance.least = std::min(distance.least, round_trip);
  distance.time_abroad = time_abroad;
  rewrite_detours();
}

bool Roster::are_links_full(Instant now) const {
  const std::scoped_lock lock(mutex_);
  return now < links_full_until_;
}

void Roster::rewrite_detours() {
  std::vector<std::optional<Duration>> round_trips(validators_->ever().size());
  for (const ValidatorId id : validators_->members()) {
    const Duration least = std::min(distances_[id].least, distances_[id].least_before);
    if (least < Duration::max()) round_trips[id] = least + distances_[id].time_abroad;
  }
  detours_ = protocol::Detours(protocol::write_detours(round_trips));
  leave_out_unready();
}

// Wallets would otherwise spend each call's first tries on a site that is catching up, and then
// leave this relay for one abroad, which cannot tell its validators that they come from afar.
// While no majority is ready, the first to be probed would get all the calls.
void Roster::leave_out_unready() {
  const ledger::ValidatorIds& voters = validators_->voters();
  const auto is_ready = [&](ValidatorId id) { return standings_[id].is_ready; };
  if (std::ranges::count_if(voters, is_ready) * 2 <= std::ssize(voters)) return;
  for (const ValidatorId id : voters) {
    if (detours_.of(id) == Duration{} && !is_ready(id)) detours_.leave_out(id);
  }
}

void Roster::add_detours(net::HttpReply& reply) const {
  const std::scoped_lock lock(mutex_);
  if (!detours_.word().empty())
    reply.headers.emplace_back(protocol::kDetoursHeader, detours_.word());
}

bool Roster::is_in_another_site(ValidatorId id) const {
  const std::scoped_lock lock(mutex_);
  return detours_.of(id) > Duration{};
}

Roster::Standing Roster::standing_of(ValidatorId id) const {
  const std::scoped_lock lock(mutex_);
  return standings_.at(id);
}

void Roster::set_standing(ValidatorId id, const Standing& standing, Instant now) {
  const std::scoped_lock lock(mutex_);
  const Standing before = std::exchange(standings_.at(id), standing);
  if (standing.is_ready) ready_at_ = now;
  if (standing.is_ready != before.is_ready) rewrite_detours();
}

Roster::Counts Roster::counts() const {
  const std::scoped_lock lock(mutex_);
  Counts counts;
  for (const ValidatorId id : validators_->members()) {
    counts.reachable += !standings_[id].is_lost && standings_[id].round_trip ? 1 : 0;
    counts.ready += standings_[id].is_ready ? 1 : 0;
  }
  return counts;
}

bool Roster::reaches_quorum(Instant now) const {
  const std::scoped_lock lock(mutex_);
  if (!ready_at_ || now - *ready_at_ >= kLongestElection) return false;
  const ledger::ValidatorIds& voters = validators_->voters();
  const auto is_lost = [&](ValidatorId id) { return standings_[id].is_lost; };
  return std::ranges::any_of(standings_, &Standing::is_ready) ||
         std::ranges::count_if(voters, is_lost) * 2 < std::ssize(voters);
}

std::optional<ledger::SealNumber> Roster::newest_seal() const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::pair<ledger::SealNumber, ValidatorId>> named;
  for (const ValidatorId id : validators_->members()) {
    if (const auto seal = standings_[id].newest_seal) named.emplace_back(*seal, id);
  }
  std::ranges::sort(named, std::greater());
  std::set<ValidatorId> namers;
  for (const auto& [seal, id] : named) {
    namers.insert(id);
    if (protocol::has_second_word(*validators_, namers)) return seal;
  }
  return std::nullopt;
}

bool Roster::is_near(ValidatorId id) const {
  const std::scoped_lock lock(mutex_);
  const Duration distance = standings_.at(id).round_trip.value_or(kUnknownDistance);
  return std::ranges::none_of(validators_->members(), [&](ValidatorId other) {
    const Standing& standing = standings_[other];
    return standing.is_ready &&
           standing.round_trip.value_or(kUnknownDistance) + protocol::kAsNear < distance;
  });
}

std::optional<ValidatorId> Roster::choose(
    const std::function<bool(ValidatorId)>& is_excluded) const {
  const std::scoped_lock lock(mutex_);
  std::vector<ValidatorId> choices;
  for (const ValidatorId id : validators_->members()) {
    if (!standings_[id].is_lost && !is_excluded(id)) choices.push_back(id);
  }
  if (choices.empty()) return std::nullopt;
  const auto is_ready = [&](ValidatorId id) { return standings_[id].is_ready; };
  if (std::ranges::any_of(choices, is_ready)) std::erase_if(choices, std::not_fn(is_ready));
  const auto distance = [&](ValidatorId id) {
    return standings_[id].round_trip.value_or(kUnknownDistance);
  };
  const Duration nearest = distance(std::ranges::min(choices, {}, distance));
  std::erase_if(choices,
                [&](ValidatorId id) { return distance(id) > nearest + protocol::kAsNear; });
  return choices[crypto::random_below(choices.size())];
}

}  // namespace pledger::relay
