#include "wallet/testing/view_from_home.h"

namespace pledger::wallet {
namespace {

Duration round_trip_between(uint32_t from, uint32_t to) {
  using Row = std::array<int, ViewFromHome::kRegions>;
  constexpr std::array<Row, ViewFromHome::kRegions> kRoundTripMs{{{2, 168, 196, 120, 95},
                                                                  {168, 2, 37, 80, 236},
                                                                  {196, 37, 2, 108, 212},
                                                                  {120, 80, 108, 2, 184},
                                                                  {95, 236, 212, 184, 2}}};
  return std::chrono::milliseconds(kRoundTripMs.at(from).at(to));
}

Duration way_to_relay(uint32_t source) {
  return round_trip_between(ViewFromHome::kHome, ViewFromHome::region_of_relay(source));
}

}  // namespace

ViewFromHome::ViewFromHome(Loop& loop, FakeNetwork& network) : loop_(loop), network_(network) {
  place_validators({20, 12, 10, 6, 12});
}

void ViewFromHome::place_validators(const std::array<size_t, kRegions>& counts) {
  region_of_validator.clear();
  for (uint32_t region = 0; region < kRegions; ++region)
    region_of_validator.resize(region_of_validator.size() + counts[region], region);
}

void ViewFromHome::post(uint32_t route, uint32_t validator, Bytes envelope, Duration timeout,
                        Callback<Response> done) {
  if (is_lost(route, timeout, done)) return;
  join(route);
  last_route = route;
  const uint32_t region = region_of_validator[validator];
  network_.relays[route].is_cut_off = is_split_off(route) || split_off.contains(region);
  network_.validators[validator].extra_delay = round_trip_between(region_of_relay(route), region);
  network_.post(route, validator, std::move(envelope), timeout, told(route, std::move(done)));
}

void ViewFromHome::ping(uint32_t route, Duration timeout, Callback<Response> done) {
  if (is_lost(route, timeout, done)) return;
  join(route);
  network_.relays[route].says_it_is_cut_off = is_split_off(route);
  network_.ping(route, timeout, told(route, std::move(done)));
}

void ViewFromHome::measure(uint32_t source, Duration, Callback<Duration> done) {
  const Duration way = way_to_relay(source);
  if (!network_.relays[source].silent) loop_.after(way, std::bind_front(std::move(done), way));
}

void ViewFromHome::get(uint32_t source, const protocol::FeedRange& range, Duration timeout,
                       const net::SharedControl& control, Callback<Response> done) {
  if (is_lost(source, timeout, done)) return;
  const Duration way = way_to_relay(source);
  const bool is_abroad = region_of_relay(source) != kHome;
  const Instant opens_at = feed_opens_at_.try_emplace(source, loop_.now() + 2 * way).first->second;
  auto back = [=, this, done = std::move(done)](Response response) mutable {
    if (is_split_off(source)) response = {Response::kUnreachable};
    seals_from_abroad += is_abroad && response.status == Response::kOk ? 1 : 0;
    loop_.after(way / 2, std::bind_front(std::move(done), std::move(response)));
  };
  loop_.after(std::max(opens_at - loop_.now(), Duration{}) + way / 2,
              [=, this, back = std::move(back)]() mutable {
                if (is_split_off(source)) return back({});
                network_.get(source, range, timeout, control, std::move(back));
              });
}

bool ViewFromHome::is_lost(uint32_t source, Duration timeout, Callback<Response>& done) {
  if (reaches_abroad || region_of_relay(source) == kHome) return false;
  joined.erase(source);
  feed_opens_at_.erase(source);
  loop_.after(timeout, std::bind_front(std::move(done), Response{}));
  return true;
}

void ViewFromHome::join(uint32_t route) {
  const Duration way = way_to_relay(route);
  network_.relays[route].extra_delay = way;
  if (joined.insert(route).second) network_.relays[route].connected_at = loop_.now() + 2 * way;
}

Callback<Response> ViewFromHome::told(uint32_t route, Callback<Response> done) const {
  std::vector<std::optional<Duration>> round_trips;
  round_trips.reserve(region_of_validator.size());
  for (const uint32_t region : region_of_validator)
    round_trips.emplace_back(round_trip_between(region_of_relay(route), region));
  return [word = protocol::write_detours(round_trips),
          done = std::move(done)](Response response) mutable {
    response.detours = word;
    done(std::move(response));
  };
}

}  // namespace pledger::wallet
