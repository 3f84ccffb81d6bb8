#include "wallet/link/feed_sources.h"

#include <algorithm>

#include "crypto/random.h"

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;

constexpr Duration kAvoidedFor = 5s;
// When the ledger pauses, both sources get the next seal at once, and either may be second.
constexpr uint32_t kLossesToAvoid = 2;
// Lanes are drawn afresh within this time, so that a relay that was down gets its share back.
constexpr uint32_t kLongestLaneSeconds = 240;

}  // namespace

FeedSources::FeedSources(Loop& loop, Transport& transport, const Routes* routes)
    : loop_(loop), transport_(transport), routes_(routes), standings_(transport.sources()) {}

bool FeedSources::is_pinged(uint32_t source) const {
  return routes_ != nullptr && transport_.routes() > 1 && source < transport_.routes();
}

// A relay that serves only the feed comes first, since the others' links then carry only calls.
int FeedSources::distance_of(uint32_t source) const {
  if (source >= transport_.routes()) return 0;
  const int for_calls = transport_.has_feed_relays() ? 1 : 0;
  return for_calls + (is_pinged(source) && routes_->is_far(source) ? 1 : 0);
}

Duration FeedSources::trouble_of(uint32_t source) const {
  const Instant now = loop_.now();
  if (standings_[source].avoided_until > now) return standings_[source].avoided_until - now;
  return Duration(is_pinged(source) && routes_->is_down(source) ? 1 : 0);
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

uint32_t FeedSources::of_lane(size_t index) {
  Lane& lane = lanes_.at(index);
  const std::optional<uint32_t> others = lanes_[index ^ 1].source;
  if (loop_.now() >= lane.until) {
    lane = {.until = loop_.now() + 1s * (1 + crypto::random_below(kLongestLaneSeconds))};
  }
  const auto rank_of = [&](uint32_t source) {
    return std::tuple(trouble_of(source), source == others, distance_of(source),
                      source != lane.source);
  };
  if (!lane.source || rank_of(*lane.source) != decltype(rank_of(0)){})
    lane.source = draw_best(rank_of);
  return *lane.source;
}

std::optional<uint32_t> FeedSources::best_besides(std::span<const uint32_t> tried) {
  const auto is_tried = [&](uint32_t source) { return std::ranges::count(tried, source) > 0; };
  const std::array in_lanes{of_lane(0), of_lane(1)};
  const uint32_t best = draw_best([&](uint32_t source) {
    const bool is_in_lane = std::ranges::count(in_lanes, source) > 0;
    return std::tuple(is_tried(source), trouble_of(source), !is_in_lane, distance_of(source));
  });
  return is_tried(best) ? std::nullopt : std::optional(best);
}

void FeedSources::on_overtaken(uint32_t source) {
  if (++standings_[source].losses >= kLossesToAvoid) on_failed(source);
}

void FeedSources::on_failed(uint32_t source) {
  standings_[source].avoided_until = loop_.now() + kAvoidedFor;
}

}  // namespace pledger::wallet
