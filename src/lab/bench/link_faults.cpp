#include "bench/link_faults.h"

#include <fmt/format.h>

#include <algorithm>

namespace pledger::bench {
namespace {

constexpr double kAfterLastRequestS = 5;

bool is_among(const std::vector<RegionId>& side, RegionId region) {
  return std::ranges::count(side, region) > 0;
}

}  // namespace

Result<LinkSchedule> LinkSchedule::make(const regions::World& world, const LinkFaults& faults,
                                        double last_request_s) {
  const auto spell = [&](std::span<const std::string> one, std::span<const std::string> other,
                         std::optional<double> from_s, std::optional<double> until_s,
                         const char* option) -> Result<Spell> {
    if (!from_s) return Spell{};
    const auto one_side = find_regions(world, one);
    auto other_side = find_regions(world, other);
    PLEDGER_TRY(one_side);
    PLEDGER_TRY(other_side);
    for (RegionId region = 0; other.empty() && region < world.size(); ++region)
      other_side->push_back(region);
    std::erase_if(*other_side, [&](RegionId region) { return is_among(*one_side, region); });
    if (other_side->empty())
      return fail("bad_option", fmt::format("{} leaves no region on the other side", option));
    if (*from_s > last_request_s) {
      return fail("bad_option",
                  fmt::format("{} would begin after the last request, which is at {:.1f} s", option,
                              last_request_s));
    }
    if (until_s && *until_s <= *from_s)
      return fail("bad_option", fmt::format("{} must end later than it begins", option));
    return Spell{*from_s, until_s.value_or(last_request_s + kAfterLastRequestS), *one_side,
                 *other_side};
  };
  const auto loss = spell(faults.lost, {}, faults.lose_at_s, faults.return_at_s, "--lose-region");
  const auto degradation = spell({&faults.degraded, 1}, faults.degraded_to, faults.degrade_at_s,
                                 faults.mend_at_s, "--degrade-region");
  PLEDGER_TRY(loss);
  PLEDGER_TRY(degradation);
  LinkSchedule schedule;
  schedule.world_ = world;
  schedule.faults_ = faults;
  schedule.loss_ = *loss;
  schedule.degradation_ = *degradation;
  return schedule;
}

bool LinkSchedule::Spell::covers(double time_s, RegionId from, RegionId to) const {
  return time_s >= from_s && time_s < until_s &&
         ((is_among(one_side, from) && is_among(other_side, to)) ||
          (is_among(one_side, to) && is_among(other_side, from)));
}

std::vector<double> LinkSchedule::changes_s() const {
  std::vector<double> times;
  for (const Spell* spell : {&loss_, &degradation_}) {
    if (!spell->one_side.empty()) times.insert(times.end(), {spell->from_s, spell->until_s});
  }
  std::ranges::sort(times);
  return times;
}

regions::Conditions LinkSchedule::at(double time_s, RegionId from, RegionId to) const {
  const bool is_degraded = degradation_.covers(time_s, from, to);
  return {.delay = std::chrono::round<Duration>(world_.round_trips[from][to] *
                                                (is_degraded ? faults_.slowdown : 1) / 2),
          .loss = is_degraded ? faults_.loss_percent / 100 : 0,
          .is_cut = loss_.covers(time_s, from, to),
          .spares_wallets = faults_.spares_wallets};
}

}  // namespace pledger::bench
