#include "wallet/link/feed_sources.h"

#include <algorithm>
#include <ranges>

#include "crypto/random.h"
#include "protocol/pace.h"

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;

constexpr Duration kAvoidedFor = 5s;
// When the ledger pauses, both sources get the next seal at once, and either may be second.
constexpr uint32_t kLossesToAvoid = 2;
// Lanes are drawn afresh within this time, so that a relay that was down gets its share back.
constexpr uint32_t kLongestLaneSeconds = 240;
// A relay that is merely full delivers something within this time. It is far less than a root
// lasts.
constexpr Duration kLately = 3s;
constexpr ledger::SealNumber kSealsLateAtHome = 16;
constexpr Duration kJoinedFor = 25s;  // A little less than an idle connection is kept.
constexpr Duration kBetweenJoins = 10s;
constexpr Duration kSearchesAfter = 2s;  // With no seal from anywhere, it tries every source.

}  // namespace

FeedSources::FeedSources(Loop& loop, Transport& transport, const Routes* routes)
    : loop_(loop),
      transport_(transport),
      routes_(routes),
      standings_(transport.sources(), {.delivered_at = loop.now(), .alive_at = loop.now()}) {}

bool FeedSources::is_pinged(uint32_t source) const {
  return routes_ != nullptr && transport_.routes() > 1 && source < transport_.routes();
}

bool FeedSources::is_for_calls(uint32_t source) const {
  return transport_.has_feed_relays() && source < transport_.routes();
}

bool FeedSources::has_delivered_lately(uint32_t source) const {
  return standings_[source].delivered_at > loop_.now() - kLately;
}

bool FeedSources::was_just_overtaken(uint32_t source) const {
  return standings_[source].overtaken_at > loop_.now() - kMoment;
}

// Full links make the seals late at home. If every wallet there then read them abroad, they would
// be later still, and stay so. But the sources at home may not hold a wallet back by much.
bool FeedSources::is_beyond_full_links(uint32_t source) const {
  if (routes_ == nullptr || !routes_->are_links_full() || detour_of(source) == Duration{})
    return false;
  return delivered_at_ > loop_.now() - kAvoidedFor &&
         routes_->newest_seal.get(loop_.now(), false) <= reached_ + kSealsLateAtHome;
}

// Wallets that turned to the relays for calls whenever the feed was short would fill those links
// too, and slow every clerk. So they do only if the feed's own relays cannot fill both lanes.
bool FeedSources::is_spared(uint32_t source) const {
  if (is_beyond_full_links(source)) return true;
  if (!is_for_calls(source)) return false;
  // One that is being avoided has had no chance to answer.
  const auto is_alive = [this, since = loop_.now() - kLately - kAvoidedFor](uint32_t other) {
    return standings_[other].alive_at > since;
  };
  const auto for_feed = std::views::iota(transport_.routes(), transport_.sources());
  return std::ranges::count_if(for_feed, is_alive) >= int{kLanes} &&
         std::ranges::any_of(for_feed, std::bind_front(&FeedSources::has_delivered_lately, this));
}

// A handshake costs a relay as much as many replies. If slow relays sent their wallets on to
// others, all would be slower still, and that would go on long after its cause.
bool FeedSources::is_rationed(uint32_t source) const {
  const Instant now = loop_.now();
  const Standing& standing = standings_[source];
  // To go back to one that may be dead is no better than to try a new one.
  const bool is_mute =
      standing.avoided_until > Instant::min() && standing.alive_at < now - kAvoidedFor;
  const bool is_new = now > standing.joined_until && !is_nearer_than_a_lane(source);
  return (is_mute || is_new) && now < may_join_at_ && delivered_at_ > now - kSearchesAfter;
}

// The first lanes are drawn before any distance is known. Leaving those says nothing of load.
bool FeedSources::is_nearer_than_a_lane(uint32_t source) const {
  return standings_[source].joined_until == Instant::min() &&
         std::ranges::any_of(lanes_, [&](const Lane& lane) {
           return lane.source && detour_of(source) < detour_of(*lane.source);
         });
}

// A lane that has had to take a worse source soon tries a better one again. But the only lane that
// delivers stays where it is.
bool FeedSources::has_run_out(const Lane& lane, const Lane& other) const {
  if (!lane.source) return true;
  if (other.source && has_delivered_lately(*lane.source) && !has_delivered_lately(*other.source))
    return false;
  const bool is_best = distance_of(*lane.source) == std::pair(0, Duration{});
  return loop_.now() >= lane.drawn_at + (is_best ? lane.life : kLately);
}

Duration FeedSources::detour_of(uint32_t source) const {
  return routes_ != nullptr ? routes_->distances().detour_of(source) : Duration{};
}

std::pair<int, Duration> FeedSources::distance_of(uint32_t source) const {
  const bool may_be_far =
      is_pinged(source) && (routes_->is_far(source) || !routes_->is_kept(source));
  return {(is_for_calls(source) ? 1 : 0) + (may_be_far ? 1 : 0), detour_of(source)};
}

std::pair<int, Instant> FeedSources::trouble_of(uint32_t source) const {
  const Standing& standing = standings_[source];
  if (standing.avoided_until > loop_.now()) return {2, standing.asked_at};
  return {is_pinged(source) && routes_->is_down(source) ? 1 : 0, {}};
}

template <class RankOf>
uint32_t FeedSources::draw_best(const RankOf& rank_of) const {
  std::vector<decltype(rank_of(0))> ranks;
  ranks.reserve(standings_.size());
  for (uint32_t source = 0; source < standings_.size(); ++source) ranks.push_back(rank_of(source));
  const auto least = std::ranges::min(ranks);
  std::vector<uint32_t> best;
  for (uint32_t source = 0; source < ranks.size(); ++source) {
    if (ranks[source] == least) best.push_back(source);
  }
  return best.size() == 1 ? best.front() : best[crypto::random_below(best.size())];
}

// After trouble, a source that is known to work comes before a nearer one that may be dead too.
// Otherwise a wallet would try each of a lost site's relays in turn, and wait for each.
uint32_t FeedSources::of_lane(size_t index) {
  Lane& lane = lanes_.at(index);
  const auto faults_of = [&, others = lanes_[index ^ 1].source](uint32_t source) {
    return std::tuple(is_spared(source), is_rationed(source), trouble_of(source), source == others);
  };
  if (has_run_out(lane, lanes_[index ^ 1])) {
    lane = {draw_best([&](uint32_t source) {
              return std::tuple(faults_of(source), distance_of(source));
            }),
            loop_.now(), 1s * (1 + crypto::random_below(kLongestLaneSeconds))};
    standings_[*lane.source].joined_until = loop_.now() + kJoinedFor;
  } else if (faults_of(*lane.source) != decltype(faults_of(0)){}) {
    lane.source = draw_best([&](uint32_t source) {
      return std::tuple(faults_of(source), !has_delivered_lately(source), distance_of(source),
                        source != lane.source);
    });
  }
  return *lane.source;
}

std::optional<uint32_t> FeedSources::best_besides(std::span<const uint32_t> tried) {
  const auto is_tried = [&](uint32_t source) {
    return std::ranges::count(tried, source) > 0 || is_rationed(source);
  };
  const std::array in_lanes{of_lane(0), of_lane(1)};
  const uint32_t best = draw_best([&](uint32_t source) {
    const bool is_in_lane = std::ranges::count(in_lanes, source) > 0;
    return std::tuple(is_spared(source), is_tried(source), trouble_of(source),
                      !has_delivered_lately(source), !is_in_lane, distance_of(source));
  });
  return is_tried(best) ? std::nullopt : std::optional(best);
}

std::shared_ptr<std::optional<Backlog>> FeedSources::new_backlog() {
  std::erase_if(backlogs_, [](const auto& backlog) { return backlog.expired(); });
  auto backlog = std::make_shared<std::optional<Backlog>>();
  backlogs_.push_back(backlog);
  return backlog;
}

std::optional<Backlog> FeedSources::oldest_backlog() const {
  std::optional<Backlog> oldest;
  for (const auto& kept : backlogs_) {
    const auto backlog = kept.lock();
    if (backlog && *backlog && (!oldest || (*backlog)->since < oldest->since)) oldest = *backlog;
  }
  return oldest;
}

void FeedSources::on_asked(uint32_t source) {
  const Instant now = standings_[source].asked_at = loop_.now();
  if (now > std::exchange(standings_[source].joined_until, now + kJoinedFor))
    may_join_at_ = now + kBetweenJoins;
}

void FeedSources::hear(uint32_t source, const Response& response) {
  if (response.status == Response::kNone) {
    may_join_at_ = Instant::min();  // It is not slow but gone, so another may take its place.
    return pace_.forget(source);
  }
  if (response.status == Response::kNotYet) standings_[source].alive_at = loop_.now();
  pace_.add(source, loop_.now(), protocol::read_pace(response.pace));
}

void FeedSources::on_delivered(uint32_t source) {
  Standing& standing = standings_[source];
  standing.losses = 0;
  standing.avoided_until = Instant::min();
  standing.delivered_at = standing.alive_at = delivered_at_ = loop_.now();
}

void FeedSources::on_full(uint32_t source) {
  standings_[source].alive_at = loop_.now();
  on_failed(source);
}

void FeedSources::on_overtaken(uint32_t source) {
  standings_[source].overtaken_at = loop_.now();
  if (++standings_[source].losses >= kLossesToAvoid) on_failed(source);
}

void FeedSources::on_failed(uint32_t source) {
  standings_[source].avoided_until = loop_.now() + kAvoidedFor;
}

}  // namespace pledger::wallet
