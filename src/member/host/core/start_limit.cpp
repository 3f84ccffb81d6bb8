#include "host/core/start_limit.h"

#include <algorithm>

namespace pledger::host {
namespace {

using namespace std::chrono_literals;

// An overloaded host settles at this, which keeps all its threads busy. A shorter stall limits
// nothing.
constexpr Duration kBearable = 500ms;
// A proof and a bearable wait. By this measure, one round of transactions corrects one error.
constexpr Duration kRound = 1500ms;
// While nothing queues, each round doubles the limit.
constexpr Duration kPrompt = 50ms;
constexpr double kLargestCut = 0.75;
// One late transaction, or one member's slow store, leaves this much room for the others.
constexpr double kRoomAtFirst = 1.25;
constexpr double kLeast = 64;

}  // namespace

void StartLimit::set_most(size_t most) {
  if (get() >= std::min(most_, most)) limit_ = static_cast<double>(most);
  most_ = most;
}

void StartLimit::on_made(Instant now, Duration held_up, size_t in_the_making) {
  made_at_.push_back(now);
  while (made_at_.front() <= now - kRound) made_at_.pop_front();
  if (held_up > kBearable)
    limit_ = std::min(limit_, kRoomAtFirst * static_cast<double>(in_the_making));
  limit_ += held_up < kPrompt ? 1 : std::max(1.0 * (kBearable - held_up) / kRound, -kLargestCut);
  limit_ = std::min(std::max({limit_, kLeast, static_cast<double>(made_at_.size())}),
                    static_cast<double>(most_));
}

}  // namespace pledger::host
