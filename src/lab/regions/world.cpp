#include "regions/world.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "base/files.h"
#include "document/reader.h"

namespace pledger::regions {
namespace {

using document::Json;

constexpr double kLongestRoundTripMs = 10'000;
constexpr double kLargestWeight = 1e9;

auto bad_regions(std::string message) { return fail("bad_regions", std::move(message)); }

Result<> check_names(const Json& object, const std::string& what,
                     std::initializer_list<const char*> names) {
  const std::string wanted = fmt::format("\"{}\"", fmt::join(names, "\", \""));
  if (!object.is_object()) return bad_regions(what + " must be a JSON object with " + wanted);
  for (const auto& [name, value] : object.items()) {
    if (std::ranges::count(names, name) == 0)
      return bad_regions(
          fmt::format("{} has {}, and may only have {}", what, Json(name).dump(), wanted));
  }
  for (const char* name : names) {
    if (!object.contains(name)) return bad_regions(fmt::format("{} lacks \"{}\"", what, name));
  }
  return {};
}

bool is_number_up_to(const Json& value, double most) {
  return value.is_number() && value.get<double>() >= 0 && value.get<double>() <= most;
}

// Options list regions with commas and colons between them.
bool is_name(const Json& value) {
  const auto is_allowed = [](char each) {
    return absl::ascii_isalnum(each) || std::string_view("-_. ").find(each) != std::string::npos ||
           !absl::ascii_isascii(each);
  };
  return value.is_string() && !value.get<std::string>().empty() &&
         std::ranges::all_of(value.get<std::string>(), is_allowed);
}

Result<> add_region(World& world, const Json& region) {
  const std::string what = fmt::format("region {}", world.size() + 1);
  PLEDGER_TRY(check_names(region, what, {"name", "validators", "members"}));
  if (!is_name(region["name"]))
    return bad_regions(what + " needs a name of letters, digits, spaces, dots or dashes");
  const std::string name = region["name"];
  if (world.find(name)) return bad_regions(fmt::format("two regions are called {}", name));
  for (const char* weight : {"validators", "members"}) {
    if (!is_number_up_to(region[weight], kLargestWeight))
      return bad_regions(
          fmt::format("\"{}\" of {} must be a number from 0 to a billion", weight, name));
  }
  world.regions.push_back({name, region["validators"], region["members"]});
  return {};
}

Result<> add_round_trips(World& world, const Json& rows) {
  const auto is_full = [&](const Json& list) {
    return list.is_array() && list.size() == world.size();
  };
  if (!is_full(rows) || !std::all_of(rows.begin(), rows.end(), is_full)) {
    return bad_regions(fmt::format(
        "\"round_trip_ms\" must be {0} lists of {0} numbers, since there are {0} regions",
        world.size()));
  }
  for (RegionId from = 0; from < world.size(); ++from) {
    std::vector<Duration>& row = world.round_trips.emplace_back();
    for (RegionId to = 0; to < world.size(); ++to) {
      const Json& ms = rows[from][to];
      const std::string what =
          fmt::format("the round trip from {} to {}", world.name_of(from), world.name_of(to));
      if (!is_number_up_to(ms, kLongestRoundTripMs))
        return bad_regions(
            fmt::format("{} must be a number from 0 to {} ms", what, kLongestRoundTripMs));
      if (to < from && ms != rows[to][from]) {
        return bad_regions(fmt::format("{} is {} ms, and the other way {}; they must be equal",
                                       what, ms.dump(), rows[to][from].dump()));
      }
      row.push_back(std::chrono::round<Duration>(
          std::chrono::duration<double, std::milli>(ms.get<double>())));
    }
  }
  return {};
}

// What each region is owed of `count`, beyond what it `has`.
std::vector<double> owed_of(const World& world, double Region::* weight, size_t count,
                            std::span<const size_t> has) {
  double total = 0;
  for (const Region& region : world.regions) total += region.*weight;
  std::vector<double> owed(world.size());
  for (RegionId region = 0; region < world.size(); ++region)
    owed[region] = world.regions[region].*weight * count / total - has[region];
  return owed;
}

// Among equals it is the one that has fewest.
RegionId most_owed(std::span<const double> owed, std::span<const size_t> has) {
  constexpr double kRounding = 1e-9;
  RegionId best = 0;
  for (RegionId region = 1; region < owed.size(); ++region) {
    const double more = owed[region] - owed[best];
    if (more > kRounding || (more > -kRounding && has[region] < has[best])) best = region;
  }
  return best;
}

}  // namespace

Result<RegionId> World::find(std::string_view name) const {
  const auto found = std::ranges::find(regions, name, &Region::name);
  if (found != regions.end()) return RegionId(found - regions.begin());
  std::vector<std::string> names(size());
  std::ranges::transform(regions, names.begin(), &Region::name);
  return fail("no_region", fmt::format("there is no region \"{}\"; the regions are {}", name,
                                       fmt::join(names, ", ")));
}

std::vector<RegionId> World::place_validators(size_t count) const {
  std::vector<size_t> has(size());
  std::vector<RegionId> homes;
  while (homes.size() < count)
    ++has[homes.emplace_back(most_owed(owed_of(*this, &Region::validators, count, has), has))];
  std::ranges::sort(homes);
  return homes;
}

std::vector<RegionId> World::place_members(size_t count) const {
  std::vector<size_t> has(size());
  std::vector<RegionId> homes;
  while (homes.size() < count) {
    const RegionId next = most_owed(owed_of(*this, &Region::members, homes.size() + 1, has), has);
    ++has[homes.emplace_back(next)];
  }
  return homes;
}

Duration World::round_trip_to_majority(RegionId from, std::span<const RegionId> validators) const {
  std::vector<Duration> trips(validators.size());
  std::ranges::transform(validators, trips.begin(),
                         [&](RegionId to) { return round_trips[from][to]; });
  std::ranges::sort(trips);
  return trips.at(trips.size() / 2);
}

Result<World> parse_world(std::string_view text) {
  const Json file = document::parse_untrusted(text);
  if (file.is_null()) return bad_regions("it is not JSON, or an object in it has a name twice");
  PLEDGER_TRY(check_names(file, "the file", {"regions", "round_trip_ms"}));
  const Json& list = file["regions"];
  if (!list.is_array() || list.empty() || list.size() > kMostRegions)
    return bad_regions(fmt::format("\"regions\" must be a list of 1 to {} regions", kMostRegions));
  World world;
  for (const Json& region : list) PLEDGER_TRY(add_region(world, region));
  for (const auto& [name, weight] :
       {std::pair("validators", &Region::validators), std::pair("members", &Region::members)}) {
    if (std::ranges::count(world.regions, 0, weight) == std::ssize(world.regions))
      return bad_regions(fmt::format("no region has any {}", name));
  }
  PLEDGER_TRY(add_round_trips(world, file["round_trip_ms"]));
  return world;
}

Result<World> read_world(const std::filesystem::path& file) {
  const auto text = read_text_file(file);
  PLEDGER_TRY(text);
  return parse_world(*text).map_error([&](const Error& error) {
    return Error{error.code, fmt::format("{}: {}", file.string(), error.message)};
  });
}

}  // namespace pledger::regions
