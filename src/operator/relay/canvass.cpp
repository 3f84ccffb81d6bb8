#include "relay/canvass.h"

#include <algorithm>
#include <ranges>

#include "fanout/known_updates.h"

namespace pledger::relay {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMostHedges = 3;
constexpr Duration kPauseAfterFailure = 20ms;
constexpr Duration kLongestSilence = 3s;
constexpr Duration kLongestWaitAtHome = 4s;
constexpr Duration kLongestTransfer = 2min;

}  // namespace

Canvass::Canvass(const FeedPorts& ports, Plan plan, OnReply on_reply)
    : ports_(ports),
      plan_(std::move(plan)),
      on_reply_(std::move(on_reply)),
      failed_(plan_.last),
      retry_(ports.loop, [this] { fill(); }),
      review_(ports.loop, [this] { review(); }) {
  if (plan_.first) ask(*plan_.first);
  fill();
  review_.ring_by(ports_.loop.now() + plan_.patience);
}

void Canvass::stop() {
  is_stopped_ = true;
  for (const auto& [id, ask] : std::exchange(asks_, {})) ask.control->cancel();
}

Instant Canvass::received_at() {
  Instant latest = Instant::min();
  for (auto& [id, ask] : asks_) {
    if (ask.control->received_bytes == 0) continue;
    latest = std::max(latest, ask.progress.moved_at(*ask.control, ports_.loop.now()));
  }
  return latest;
}

void Canvass::fill() {
  while (!is_stopped_ && asks_.size() < plan_.at_once + hedges_) {
    const auto id = ports_.roster.choose([this](ValidatorId other) {
      return asks_.contains(other) || plan_.heard.contains(other) || failed_.contains(other);
    });
    if (id && !would_crowd_links(*id)) {
      ask(*id);
    } else if (failed_.empty()) {
      return;
    } else {
      failed_.clear();
    }
  }
}

// Full links make the near validators late. A copy from afar would take the room that they need to
// catch up, and a second copy the room of the first.
bool Canvass::would_crowd_links(ValidatorId id) const {
  const Instant now = ports_.loop.now();
  const auto is_far = [this](ValidatorId one) {
    return ports_.roster.standing_of(one).round_trip >= protocol::kAsNear;
  };
  if (!ports_.roster.are_links_full(now) || now > began_ + kLongestWaitAtHome || !is_far(id))
    return false;
  const size_t far_asks = std::ranges::count_if(asks_ | std::views::keys, is_far);
  return !ports_.roster.is_near(id) || far_asks >= plan_.at_once;
}

void Canvass::ask(ValidatorId id) {
  const Ask& ask = asks_
                       .emplace(id, Ask{std::make_shared<net::RequestControl>(),
                                        net::Progress(ports_.loop.now())})
                       .first->second;
  const ledger::SharedSet validators = ports_.roster.validators();
  const net::HttpRequest request =
      fanout::with_known_updates({.target = protocol::feed_path(plan_.range)}, *validators);
  ports_.upstream.request(validators, id, request, kLongestTransfer,
                          lifetime_.guard(std::bind_front(&Canvass::on_response, this, id)),
                          ask.control);
}

void Canvass::on_response(ValidatorId id, Result<net::HttpResponse> response) {
  if (asks_.erase(id) == 0) return;
  const bool is_heard = response && response->status == 200 && on_reply_(id, *response);
  (is_heard ? plan_.heard : failed_).insert(id);
  if (!is_stopped_) retry_.ring_by(ports_.loop.now() + kPauseAfterFailure);
}

void Canvass::review() {
  if (is_stopped_) return;
  const Instant now = ports_.loop.now();
  for (auto& [id, ask] : asks_) {
    const bool is_silent = now - ask.progress.moved_at(*ask.control, now) > kLongestSilence;
    if (is_silent || ports_.roster.standing_of(id).is_lost) ask.control->cancel();
  }
  if (hedges_ < kMostHedges && (!plan_.is_due || plan_.is_due())) ++hedges_;
  fill();
  review_.ring_by(now + plan_.patience);
}

}  // namespace pledger::relay
