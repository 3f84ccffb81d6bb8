#include "wallet/link/routes.h"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "wallet/link/times.h"

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;

// The first pings may meet the rush of many wallets starting, so the next follow soon.
constexpr Duration kFirstSurveyGap = 500ms;
constexpr Duration kLongestSurveyGap = 2min;
// A relay that has not been heard for this long may be gone.
constexpr Duration kQuietAfter = 150ms;
// A Confirm is usually quick even when the transactions between are not.
constexpr uint32_t kCallsOnTrust = 3;
// With a quarter of all relays lost, one wallet in 64 then has to make new connections.
constexpr size_t kKeptRoutes = 3;
// A relay may answer pings and still lose calls.
constexpr uint32_t kLossesToShun = 4;
// One connection is served by one of a relay's threads, so a busy wallet uses several relays.
constexpr uint32_t kCopiesBeforeSpilling = 64;

Duration ping_is_late_after(Duration round_trip) { return 2 * round_trip + kMoment; }

}  // namespace

Routes::Routes(Loop& loop, Transport& transport)
    : loop_(loop),
      transport_(transport),
      routes_(transport.routes()),
      distances_(loop, transport, [this] { try_the_nearest(); }),
      lots_(transport.lots()),
      survey_gap_(kFirstSurveyGap) {
  choose_kept();
  if (kept_.size() < routes_.size()) explore_after(kFirstSurveyGap / 2);
}

std::shared_ptr<Routes> Routes::of(Loop& loop, Transport& transport) {
  auto& shared = transport.shared_routes_;
  std::shared_ptr<Routes> routes = shared ? shared->lock() : nullptr;
  if (!routes) routes = std::make_shared<Routes>(loop, transport);
  if (shared) shared = routes;
  if (shared && !routes->confirms) routes->confirms.emplace();
  return routes;
}

Routes::Observers::iterator Routes::observe(Observers::value_type on_silent) {
  return observers_.insert(observers_.end(), std::move(on_silent));
}

Duration Routes::nearest() const {
  Duration nearest = kTimeout;
  for (uint32_t id = 0; id < routes_.size(); ++id) {
    if (!is_down(id)) nearest = std::min(nearest, routes_[id].round_trip.value_or(kTimeout));
  }
  return nearest;
}

Duration Routes::least_delay() const {
  const Instant now = loop_.now();
  std::optional<Duration> least;
  for (const uint32_t id : kept_) {
    const Route& route = routes_[id];
    if (route.has_failed) continue;
    const bool is_fresh = route.pings_answered > 1 && route.ping_answered_at > now - kFresh;
    const Duration delay = std::max(is_fresh ? route.last_ping_time : Duration{},
                                    route.pinged_at ? now - *route.pinged_at : Duration{});
    least = std::min(least.value_or(delay), delay);
  }
  return least.value_or(Duration{});
}

Duration Routes::nearer_than_any() const {
  const Duration round_trip = nearest();
  return round_trip < kTimeout ? round_trip - kAsNear : Duration{};
}

// The least is the best. One that is known to work comes before one that has never answered.
auto Routes::rank_of(uint32_t id, Duration nearest) const {
  const Route& route = routes_[id];
  return std::tuple(is_down(id), loop_.now() < route.shunned_until, !route.round_trip,
                    transport_.is_beside_validator(id), route.round_trip > nearest + kAsNear,
                    distances_.detour_of(id), route.copies_out / kCopiesBeforeSpilling,
                    id != lots_->favourite, lots_->by_route[id]);
}

std::vector<uint32_t> Routes::fit() const {
  std::vector<uint32_t> ids = ranked();
  std::erase_if(ids, [this](uint32_t id) {
    return !is_kept(id) || is_down(id) || !routes_[id].round_trip ||
           transport_.is_beside_validator(id);
  });
  return ids;
}

std::vector<uint32_t> Routes::ranked() const {
  const Duration least = nearest();
  std::vector<uint32_t> ids(routes_.size());
  std::iota(ids.begin(), ids.end(), 0);
  // A ping may become late at any moment, and a sort must see each rank stay the same.
  std::vector<decltype(rank_of(0, least))> ranks;
  ranks.reserve(ids.size());
  for (const uint32_t id : ids) ranks.push_back(rank_of(id, least));
  std::ranges::sort(ids, {}, [&](uint32_t id) { return ranks[id]; });
  return ids;
}

std::optional<uint32_t> Routes::best_besides(std::span<const uint32_t> tried) const {
  for (const uint32_t id : ranked()) {
    if (std::ranges::count(tried, id) == 0) return id;
  }
  return std::nullopt;
}

// The first ping includes a handshake, and may have met the rush of many wallets starting.
bool Routes::is_far(uint32_t id) const {
  return routes_[id].pings_answered > 1 && routes_[id].round_trip > nearest() + kAsNear;
}

bool Routes::has_replied_since(uint32_t route, Instant then) const {
  return routes_[route].replied_at > then;
}

bool Routes::has_answered_since(uint32_t route, Instant then) const {
  return routes_[route].answered_at > then;
}

bool Routes::is_down(uint32_t id) const {
  const Route& route = routes_[id];
  if (route.has_failed) return true;
  if (!route.pinged_at || !route.round_trip || route.replied_at >= *route.pinged_at) return false;
  const Duration late = loop_.now() - *route.pinged_at - ping_is_late_after(*route.round_trip);
  return late > Duration{} && late > own_delay(loop_);
}

void Routes::survey_if_due() {
  if (loop_.now() < next_survey_) return;
  next_survey_ = loop_.now() + survey_gap_;
  survey_gap_ = std::min(3 * survey_gap_, kLongestSurveyGap);
  distances_.measure_the_unknown();
  choose_kept();
  ping_kept();
  if (ping_failed_near_ones()) next_survey_ = std::min(next_survey_, loop_.now() + kShortMemory);
  // A relay that is back must get its share again. The best goes first, and the rest take turns.
  std::vector<uint32_t> failed = ranked();
  std::erase_if(failed, [&](uint32_t id) { return !routes_[id].has_failed; });
  if (failed.empty()) return;
  ping(failed.front());
  ping(std::ranges::min(failed, {}, [&](uint32_t id) { return routes_[id].last_pinged_at; }));
}

void Routes::choose_kept() {
  kept_ = ranked();
  if (kept_.size() <= kKeptRoutes) return;
  // Those that are down take turns.
  const auto first_down = std::ranges::find_if(kept_, std::bind_front(&Routes::is_down, this));
  std::ranges::stable_sort(first_down, kept_.end(), {},
                           [&](uint32_t id) { return routes_[id].last_pinged_at; });
  // The near ones may be lost together.
  const auto far = std::find_if(kept_.begin(), first_down, std::bind_front(&Routes::is_far, this));
  const auto last = kept_.begin() + kKeptRoutes - 1;
  if (far != first_down && far > last) *last = *far;
  kept_.resize(kKeptRoutes);
}

void Routes::replace_kept_if_all_down() {
  if (kept_.size() == routes_.size() || replaced_at_ > loop_.now() - kFirstSurveyGap ||
      !std::ranges::all_of(kept_, std::bind_front(&Routes::is_down, this))) {
    return;
  }
  replaced_at_ = loop_.now();
  choose_kept();
  ping_kept();
}

// The kept ones were drawn before anything was known. Where all are equally near, they will do.
void Routes::try_the_nearest() {
  constexpr size_t kEnough = kKeptRoutes - 1;
  size_t tried = 0;
  std::vector<uint32_t> untried;
  for (const uint32_t id : ranked()) {
    if (distances_.detour_of(id) > Duration{} || is_down(id) || transport_.is_beside_validator(id))
      continue;
    if (is_kept(id) || routes_[id].last_pinged_at > Instant::min()) {
      ++tried;
    } else {
      untried.push_back(id);
    }
  }
  for (const uint32_t id : untried) {
    if (tried++ < kEnough) ping(id);
  }
}

// When one relay is back, an outage has probably ended. Far relays may then be the first to answer,
// and all of a region's wallets would stay with them.
void Routes::note_working(Route& route) {
  if (std::exchange(route.has_failed, false)) look_homeward_after(kFirstSurveyGap);
}

void Routes::look_homeward_after(Duration gap) {
  looking_homeward_ = loop_.start_timer(gap, [this, gap] {
    choose_kept();
    if (ping_failed_near_ones() && gap < kShortMemory) look_homeward_after(2 * gap);
  });
}

// Those that are nearer than the second nearest that works, since the feed needs two.
bool Routes::ping_failed_near_ones() {
  std::vector<uint32_t> failed;
  std::vector<Duration> working;
  for (uint32_t id = 0; id < routes_.size(); ++id) {
    if (routes_[id].has_failed) {
      failed.push_back(id);
    } else if (routes_[id].round_trip) {
      working.push_back(distances_.detour_of(id));
    }
  }
  if (working.empty()) return false;
  std::ranges::sort(working);
  const Duration to_beat = working[std::min<size_t>(1, working.size() - 1)];
  std::erase_if(failed, [&](uint32_t id) { return distances_.detour_of(id) >= to_beat; });
  std::ranges::sort(failed, {}, [&](uint32_t id) {
    return std::pair(distances_.detour_of(id), routes_[id].last_pinged_at);
  });
  for (const uint32_t id : failed | std::views::take(2)) ping(id);
  return !failed.empty();
}

// Ever more slowly, since a wallet that is far from all relays goes on until it has tried each.
void Routes::explore_after(Duration gap) {
  loop_.after(gap, lifetime_.guard([this, gap] {
    const bool is_measured =
        std::ranges::any_of(routes_, [](const Route& route) { return route.pings_answered > 2; });
    size_t good = 0;
    std::optional<uint32_t> untried;
    for (const uint32_t id : ranked()) {
      const Route& route = routes_[id];
      if (!untried && route.last_pinged_at == Instant::min()) untried = id;
      const bool may_be_near = route.round_trip.value_or(kTimeout) <= kAsNear ||
                               (route.pinged_at && route.pings_answered < 2);
      if (may_be_near && !transport_.is_beside_validator(id)) ++good;
    }
    if (!untried) return;
    // A busy moment makes near ones look far, so they are measured again first.
    if (good < 2 && all_pinged_at_ > Instant::min()) ping_kept();
    if (good < 2 && is_measured) ping(*untried);
    explore_after(std::min(2 * gap, kLongestSurveyGap));
  }));
}

void Routes::check(uint32_t route) {
  replace_kept_if_all_down();
  if (all_pinged_at_ < loop_.now() - kFirstSurveyGap) ping_kept();
  ping(route);
}

void Routes::on_sent(uint32_t id) {
  Route& route = routes_[id];
  ++route.copies_out;
  const Instant heard_at = std::max(route.replied_at, route.ping_answered_at);
  const Instant now = loop_.now();
  if (!route.round_trip || heard_at >= now - kQuietAfter) return;
  // A ping costs the relay half as much as a call, and a quick reply shows the same.
  if (route.calls_on_trust == 0) ping(id);
  if (route.awaits_reply) return;
  route.awaits_reply = loop_.start_timer(kMoment, [this, id] {
    routes_[id].awaits_reply.reset();
    if (routes_[id].calls_on_trust == 0) return;
    --routes_[id].calls_on_trust;
    ping(id);
  });
}

void Routes::on_reply(uint32_t id) {
  Route& route = routes_[id];
  if (std::exchange(route.awaits_reply, nullptr)) route.calls_on_trust = kCallsOnTrust;
  route.replied_at = loop_.now();
  route.first_heard_at = std::min(route.first_heard_at, loop_.now());
}

void Routes::hear_detours(uint32_t id, const Response& response) {
  protocol::Detours& detours = routes_[id].detours;
  if (detours.word() != response.detours) detours = protocol::Detours(response.detours);
}

// Another relay's answer shows that the fault is not at this end, and where the calls can go.
void Routes::report_silent() {
  const Instant answered_at =
      std::ranges::max(routes_, {}, &Route::ping_answered_at).ping_answered_at;
  for (uint32_t id = 0; id < routes_.size(); ++id) {
    Route& route = routes_[id];
    const bool is_silent = route.pinged_at && *route.pinged_at < answered_at && is_down(id);
    if (!is_silent || std::exchange(route.was_reported, true)) continue;
    for (const auto& on_silent : observers_) on_silent(id);
  }
}

void Routes::ping_kept() {
  all_pinged_at_ = loop_.now();
  for (const uint32_t id : kept_) ping(id);
}

void Routes::ping(uint32_t id) {
  Route& route = routes_[id];
  if (routes_.size() == 1 || route.pinged_at) return;
  route.pinged_at = route.last_pinged_at = loop_.now();
  route.was_reported = false;
  transport_.ping(id, kTimeout + own_delay(loop_),
                  lifetime_.guard([this, id](const Response& response) { on_ping(id, response); }));
  if (route.round_trip)
    review_ping(id, *route.pinged_at, ping_is_late_after(*route.round_trip) + 1ms);
}

void Routes::review_ping(uint32_t id, Instant sent, Duration delay) {
  loop_.after(delay, lifetime_.guard([this, id, sent] {
    const Route& route = routes_[id];
    if (route.pinged_at != sent) return;
    if (!is_down(id)) {
      if (route.replied_at < sent) review_ping(id, sent, kMoment / 2);  // This loop is late.
      return;
    }
    if (all_pinged_at_ < sent) ping_kept();
    replace_kept_if_all_down();
    report_silent();
  }));
}

void Routes::on_ping(uint32_t id, const Response& response) {
  Route& route = routes_[id];
  const Duration took = loop_.now() - *route.pinged_at;
  route.pinged_at.reset();
  if (response.status != Response::kOk) {
    route.has_failed = true;
    next_survey_ = std::min(next_survey_, loop_.now() + kShortMemory);
    return replace_kept_if_all_down();
  }
  note_working(route);
  hear_detours(id, response);
  const bool was_first = route.pings_answered++ == 0;
  // A quick ping proves that a relay is near. A slow one may have met a busy moment.
  route.round_trip = std::min(took, route.round_trip ? 2 * *route.round_trip + 1ms : took);
  // The first reply's time included a handshake. A quiet wallet would keep that estimate and be
  // slow to notice a loss, so it measures again.
  if (was_first) ping(id);
  route.last_ping_time = took;
  route.ping_answered_at = loop_.now();
  route.first_heard_at = std::min(route.first_heard_at, loop_.now());
  if (!was_first && !is_kept(id)) choose_kept();
  report_silent();
}

// One loss may be a validator's doing, which could then mark a sender by moving it.
bool Routes::count_loss(uint32_t id) {
  Route& route = routes_[id];
  if (route.has_failed) return false;  // It is left anyway, until it passes a ping.
  if (++route.losses < kLossesToShun) return false;
  if (loop_.now() >= route.shunned_until)
    route.shunned_for = std::clamp(2 * route.shunned_for, kShortMemory, kLongestSurveyGap);
  route.shunned_until = loop_.now() + route.shunned_for;
  return true;
}

void Routes::on_answer(uint32_t first, uint32_t last, std::span<const uint32_t> others) {
  Route& carrier = routes_[last];
  note_working(carrier);
  carrier.losses = 0;
  carrier.shunned_for = {};
  carrier.answered_at = loop_.now();
  if (first == last) return;
  for (const uint32_t other : others) {
    if (other != first && other != last) count_loss(other);
  }
  if (count_loss(first) || is_down(first)) lots_->favourite = last;
}

}  // namespace pledger::wallet
