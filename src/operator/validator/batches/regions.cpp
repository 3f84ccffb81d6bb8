#include "validator/batches/regions.h"

namespace pledger::validator {

Duration width_of_region(const Context& context) {
  constexpr Duration kLeastWidth = 10ms;
  return std::max(kLeastWidth, context.distances.to_majority(context.validators()->voters()) / 8);
}

std::vector<Region> measure_regions(const Context& context) {
  const Duration width = width_of_region(context);
  std::vector<ValidatorId> centres{context.self()};
  std::vector<Region> regions(1);
  for (const ValidatorId id : context.validators()->members()) {
    const auto centre = std::ranges::find_if(centres, [&](ValidatorId one) {
      return context.distances.between(one, id).value_or(Duration::max()) <= width;
    });
    if (centre != centres.end()) {
      regions[centre - centres.begin()].push_back(id);
    } else {
      centres.push_back(id);
      regions.push_back({id});
    }
  }
  return regions;
}

Duration time_spent_abroad(const Context& context) {
  const auto way_abroad = [&](const std::vector<ValidatorId>& peers) {
    Duration nearest = Duration::max();
    for (const ValidatorId peer : peers)
      nearest = std::min(nearest, context.distances.to(peer).value_or(nearest));
    return nearest != Duration::max() && nearest > width_of_region(context) ? nearest : Duration{};
  };
  std::vector<ValidatorId> peers = context.reachable_peers();
  const Duration for_cross_check = way_abroad(peers) / 2;
  if (context.rules.signers_needed() == 1) return for_cross_check;
  std::erase_if(peers,
                [&](ValidatorId id) { return context.rules.same_operator(id, context.self()); });
  return way_abroad(peers) + for_cross_check;
}

std::vector<ValidatorId> in_nearest_region(const Context& context, std::vector<ValidatorId> peers) {
  const auto distance = [&](ValidatorId peer) {
    return context.distances.to(peer).value_or(2 * Distances::kLongest);
  };
  if (peers.empty()) return peers;
  const Duration limit = distance(std::ranges::min(peers, {}, distance)) + width_of_region(context);
  std::erase_if(peers, [&](ValidatorId peer) { return distance(peer) > limit; });
  return peers;
}

}  // namespace pledger::validator
