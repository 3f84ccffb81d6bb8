#include "validator/distances.h"

#include <algorithm>

#include "crypto/hash.h"

namespace pledger::validator {
namespace {

using namespace std::chrono_literals;

// For each peer. Among many, the limit of one ping in a tick makes it longer.
constexpr Duration kUsualPingGap = 1s;
constexpr Duration kPingGapInDoubt = 250ms;
constexpr size_t kDoubtedInTick = 6;
constexpr size_t kRoundTripsKept = 8;
constexpr size_t kRoundTripsToKnow = 3;
constexpr size_t kRoundTripsForQueue = 4;
constexpr Duration kSteadyRoute = 3ms;
constexpr Duration kStandingQueue = 20ms;
// A queue that grows fast must count before it has delayed all the round trips that are kept.
constexpr Duration kLongerThanResending = 600ms;
constexpr size_t kUnansweredKept = Distances::kLongest / kPingGapInDoubt;
constexpr Duration kPingJitter = 10ms;
constexpr Duration kPatienceForPong = 1s;

constexpr Duration kReportUnit = 100us;
constexpr uint16_t kUnreported = UINT16_MAX;

Duration of_longest_quarter(std::vector<Duration> queues) {
  if (queues.empty()) return {};
  const auto quartile = queues.begin() + std::ssize(queues) / 4;
  std::ranges::nth_element(queues, quartile, std::greater{});
  return std::clamp(*quartile, Duration{}, kPatienceForPong);
}

}  // namespace

Duration Distances::overdue(const Peer& peer) const {
  return peer.unanswered.empty() ? Duration{} : ticked_at_ - peer.unanswered.front().at;
}

std::optional<Duration> Distances::to(ValidatorId peer) const {
  if (peer == self_) return Duration{};
  const std::deque<Duration>& round_trips = peers_[peer].round_trips;
  if (round_trips.empty() || overdue(peers_[peer]) > round_trips.back() + kPatienceForPong)
    return std::nullopt;
  return std::ranges::min(round_trips);
}

Duration Distances::expected(ValidatorId peer) const {
  const Peer& one = peers_[peer];
  if (one.round_trips.empty() || one.is_avoided) return kPatienceForPong;
  return std::max(one.round_trips.back(), std::min(overdue(one), kPatienceForPong));
}

std::optional<Duration> Distances::reported(ValidatorId by, ValidatorId of) const {
  if (by == self_) return to(of);
  const std::vector<uint16_t>& row = peers_[by].report.round_trips;
  if (of >= row.size() || row[of] == kUnreported) return std::nullopt;
  return row[of] * kReportUnit;
}

std::optional<Duration> Distances::between(ValidatorId one, ValidatorId other) const {
  return one == other ? Duration{} : std::max(reported(one, other), reported(other, one));
}

std::vector<ValidatorId> Distances::nearest(std::vector<ValidatorId> peers) const {
  Duration least = kLongest;
  for (const ValidatorId id : peers) least = std::min(least, to(id).value_or(kLongest));
  std::erase_if(peers,
                [&](ValidatorId id) { return to(id).value_or(kLongest) > least + kPingJitter; });
  return peers;
}

Duration Distances::to_majority(std::span<const ValidatorId> voters) const {
  std::vector<Duration> known;
  for (const ValidatorId id : voters) {
    if (const auto round_trip = to(id)) known.push_back(*round_trip);
  }
  if (known.empty()) return {};
  std::ranges::sort(known);
  return known[std::min(voters.size() / 2, known.size() - 1)];
}

Duration Distances::jitter() const {
  std::vector<Duration> excesses;
  for (const Peer& peer : peers_) {
    for (const Duration round_trip : peer.round_trips)
      excesses.push_back(round_trip - std::ranges::min(peer.round_trips));
  }
  if (excesses.empty()) return {};
  const auto middle = excesses.begin() + std::ssize(excesses) / 2;
  std::ranges::nth_element(excesses, middle);
  return *middle;
}

// The longest first. None until there are enough.
std::vector<Duration> Distances::Peer::last_few() const {
  if (round_trips.size() < kRoundTripsForQueue) return {};
  std::vector<Duration> last(round_trips.end() - kRoundTripsForQueue, round_trips.end());
  std::ranges::sort(last, std::greater{});
  return last;
}

// Two of a peer's last few pings must have waited, since one may have been lost and sent again.
// Two that took equally long show a longer route, as no queue stands so still.
Duration Distances::measure_queue() const {
  std::vector<Duration> queues;
  for (const Peer& peer : peers_) {
    const std::vector<Duration> last = peer.last_few();
    if (last.empty()) continue;
    queues.push_back(last[0] - last[1] <= kSteadyRoute / 4 ? Duration{}
                                                           : last[1] - peer.unqueued.get());
  }
  return of_longest_quarter(std::move(queues));
}

Duration Distances::measure_standing_queue() const {
  std::vector<Duration> queues;
  for (const Peer& peer : peers_) {
    if (peer.round_trips.size() >= kRoundTripsForQueue)
      queues.push_back(std::ranges::min(peer.round_trips) - peer.unqueued.get());
  }
  return of_longest_quarter(std::move(queues));
}

bool Distances::is_serving(ValidatorId id) const {
  return id == self_ ? is_serving_ : to(id) && peers_[id].report.is_serving;
}

// A round trip that has grown is confirmed soon, and so is a silence.
Duration Distances::gap_for(const Peer& peer) const {
  const bool is_in_doubt =
      !peer.unanswered.empty() || peer.round_trips.size() < kRoundTripsToKnow || peer.is_avoided ||
      peer.round_trips.back() > std::ranges::min(peer.round_trips) + kPingJitter;
  const bool is_given_up = overdue(peer) > kLongest / 2;
  return is_in_doubt && !is_given_up ? kPingGapInDoubt : kUsualPingGap;
}

// No peer can foresee the serial, so no answer can be sent before its question.
Ping Distances::ping(Peer& peer) {
  peer.pinged_at = loop_.now();
  if (peer.unanswered.size() == kUnansweredKept) peer.unanswered.pop_front();
  const auto hash = crypto::hash<Digest<struct PingTag>>("pledger.ping", secret_.reveal(),
                                                         loop_.unix_time_ms(), ++pings_);
  const uint64_t serial = decode<uint64_t>(ByteView(hash.bytes).first(sizeof(uint64_t))).value();
  peer.unanswered.push_back({serial, loop_.now()});
  return {serial};
}

// It pings all of which nothing is known, the one that is most overdue for its usual ping, and a
// few of those in doubt.
std::vector<std::pair<ValidatorId, Ping>> Distances::tick(std::span<const ValidatorId> reachable,
                                                          bool is_serving) {
  is_serving_ = is_serving;
  ticked_at_ = loop_.now();
  for (ValidatorId id = 0; id < static_cast<ValidatorId>(peers_.size()); ++id) {
    if (peers_[id].pinged_at && !std::ranges::binary_search(reachable, id)) peers_[id] = {};
  }
  queue_ = measure_queue();
  is_queue_certain_ = measure_standing_queue() >= kStandingQueue || queue_ >= kLongerThanResending;
  std::vector<std::pair<ValidatorId, Ping>> pings;
  std::vector<ValidatorId> due;
  for (const ValidatorId id : reachable) {
    if (!peers_[id].pinged_at) pings.emplace_back(id, ping(peers_[id]));
    if (*peers_[id].pinged_at + gap_for(peers_[id]) <= ticked_at_) due.push_back(id);
  }
  std::ranges::stable_sort(due, {}, [&](ValidatorId id) { return peers_[id].pinged_at; });
  size_t usual = 0;
  size_t doubted = 0;
  for (const ValidatorId id : due) {
    if (gap_for(peers_[id]) == kUsualPingGap ? ++usual <= 1 : ++doubted <= kDoubtedInTick)
      pings.emplace_back(id, ping(peers_[id]));
  }
  return pings;
}

DistanceReport Distances::report() const {
  DistanceReport report{.is_serving = is_serving_};
  for (ValidatorId id = 0; id < static_cast<ValidatorId>(peers_.size()); ++id) {
    if (const auto round_trip = to(id)) {
      report.round_trips.resize(id, kUnreported);
      report.round_trips.push_back(*round_trip / kReportUnit);
    }
  }
  return report;
}

void Distances::receive(ValidatorId from, const Pong& pong) {
  Peer& peer = peers_[from];
  const auto sent = std::ranges::find(peer.unanswered, pong.serial, &Sent::serial);
  if (sent == peer.unanswered.end()) return;
  if (peer.round_trips.size() == kRoundTripsKept) peer.round_trips.pop_front();
  peer.round_trips.push_back(std::min(loop_.now() - sent->at, kLongest));
  if (const auto last = peer.last_few();
      !last.empty() && last.front() - last.back() <= kSteadyRoute)
    peer.unqueued.forget();
  peer.unqueued.add(peer.round_trips.back(), loop_.now());
  peer.unanswered.erase(peer.unanswered.begin(), sent + 1);
  peer.is_avoided = false;
}

void Distances::receive(ValidatorId from, DistanceReport report) {
  if (report.round_trips.size() <= peers_.size()) peers_[from].report = std::move(report);
}

}  // namespace pledger::validator
