#include "validator/batches/body_routes.h"

namespace pledger::validator {
namespace {

constexpr Duration kRegionsLast = 250ms;
// Each new try of a courier that lies holds up its region for a round trip to the leader.
constexpr Duration kLateCourierRests = 10min;
constexpr Duration kDoubtLasts = 10s;
constexpr Duration kFirstDoubling = 10s;
constexpr Duration kLongestDoubling = 160s;
// The entry leaves the leader a little after the body came, so a small gain is none.
constexpr Duration kLeastGainByLeader = 6ms;

bool has(const Region& region, std::optional<ValidatorId> id) {
  return id && std::ranges::binary_search(region, *id);
}

}  // namespace

Route BodyRoutes::choose(std::optional<ValidatorId> leader) {
  if (context_.now() >= measure_at_ || measured_set_ != context_.validators()) {
    measure_at_ = context_.now() + kRegionsLast;
    measured_set_ = context_.validators();
    regions_ = measure_regions(context_);
  }
  Route route;
  if (leader != context_.self()) route.leader = leader;
  for (const Region& region : regions_) add_region(region, route);
  return route;
}

void BodyRoutes::add_region(const Region& region, Route& route) const {
  const bool is_own = &region == &regions_.front();
  Route::Leg leg = is_own ? Route::Leg{} : leg_to(region, route.leader);
  if (leg.empty()) {
    std::ranges::copy_if(region, std::back_inserter(route.direct), [&](ValidatorId id) {
      return id != context_.self() && id != route.leader && exchange_.takes_bodies(id);
    });
    return;
  }
  const ValidatorId courier = leg.front();
  const bool has_leaders_help = route.leader && can_carry(*route.leader);
  if (has_leaders_help && (has(region, route.leader) || is_quicker_by(*route.leader, courier)))
    return route.legs_by_leader.push_back(std::move(leg));
  route.legs.push_back(leg);
  if (context_.now() >= couriers_[courier].doubled_until || context_.distances.are_links_full())
    return;
  Route::Leg second = leg_to(region, route.leader, courier);
  if (has_leaders_help) {
    route.legs_by_leader.push_back(second.empty() ? std::move(leg) : std::move(second));
  } else if (!second.empty()) {
    route.legs.push_back(std::move(second));
  }
}

// It is empty if nobody there can be a courier. Origins start at different places in the region, so
// that its validators share the work.
Route::Leg BodyRoutes::leg_to(const Region& region, std::optional<ValidatorId> leader,
                              std::optional<ValidatorId> not_by) const {
  Route::Leg leg;
  std::ranges::copy_if(region, std::back_inserter(leg),
                       [&](ValidatorId id) { return id != leader && exchange_.takes_bodies(id); });
  const auto last_late = [&](ValidatorId id) {
    return std::max(couriers_[id].late_at, context_.now() - kLateCourierRests);
  };
  std::optional<size_t> best;
  for (size_t step = 0; step < leg.size(); ++step) {
    const size_t place = (context_.self() + step) % leg.size();
    if (best && last_late(leg[place]) >= last_late(leg[*best])) continue;
    if (leg[place] != not_by && can_carry(leg[place])) best = place;
  }
  if (!best) return {};
  std::ranges::rotate(leg.begin(), leg.begin() + *best, leg.begin() + *best + 1);
  return leg;
}

bool BodyRoutes::can_carry(ValidatorId peer) const {
  return context_.phase_of(peer) == ledger::Phase::voting &&
         context_.transport.is_up_to_date(peer) && context_.distances.to(peer).has_value();
}

// Then the body would come after its entry, if it went straight.
bool BodyRoutes::is_quicker_by(ValidatorId leader, ValidatorId courier) const {
  const Distances& distances = context_.distances;
  const std::optional<Duration> onward = distances.between(leader, courier);
  return onward && *distances.to(leader) + *onward + kLeastGainByLeader < distances.to(courier);
}

void BodyRoutes::was_late(ValidatorId courier, Instant sent_at) {
  const Instant now = context_.now();
  Record& record = couriers_[courier];
  if (context_.distances.are_links_full()) return;  // That is no courier's fault.
  if (sent_at <= record.late_at) return;            // Many followers tell of one fault.
  record.late_at = now;
  if (now < record.doubled_until) return;
  if (now >= record.doubted_until) {
    record.doubled_for = {};
  } else {
    record.doubled_for = std::clamp(2 * record.doubled_for, kFirstDoubling, kLongestDoubling);
  }
  record.doubled_until = now + record.doubled_for;
  record.doubted_until = record.doubled_until + kDoubtLasts;
  for (const Region& region : regions_) {
    if (!has(region, courier)) continue;
    for (const ValidatorId id : region) {
      Record& other = couriers_[id];
      other = {other.late_at, record.doubted_until, record.doubled_until, record.doubled_for};
    }
  }
}

}  // namespace pledger::validator
