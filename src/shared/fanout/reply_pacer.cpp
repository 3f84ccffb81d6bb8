#include "fanout/reply_pacer.h"

#include <algorithm>
#include <span>

#include "base/fading.h"

namespace pledger::fanout {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

constexpr Duration kMemory = 2s;
// One reply is a hundred packets, and a vote behind them would wait for all. So the kernel spaces
// each one's packets, to a share of the rate, and a few replies leave side by side. A reply that
// takes less than a tick holds up little, and the kernel's timers would add much to its cost.
constexpr size_t kRepliesAtOnce = 4;
constexpr size_t kLeastCrowd = 16;
// Replies that are due within this time leave together, since waking threads costs more than one.
constexpr Duration kTick = 1ms;
constexpr Duration kMostLateness = 2 * kTick;
// A validator takes in and sends out several times each seal's bytes in the time of a seal. So a
// link that keeps up with the ledger can send one of its files in this time.
constexpr Duration kLongestReply = 50ms;
// A reader that would wait longer is better off at another server.
constexpr Duration kLongestQueue = 500ms;

}  // namespace

ReplyPacer::Queued ReplyPacer::Queue::pop() {
  Queued first = std::move(replies.front());
  replies.pop_front();
  bytes -= first.bytes;
  return first;
}

ReplyPacer::Waiting ReplyPacer::waiting_through(Age age) const {
  Waiting waiting;
  for (const Queue& ahead : std::span(queues_).first(static_cast<size_t>(age) + 1)) {
    waiting.replies += ahead.replies.size();
    waiting.bytes += ahead.bytes;
  }
  return waiting;
}

bool ReplyPacer::has_room_for(Age age) const {
  return Seconds(waiting_through(age).bytes / bytes_per_s()) < kLongestQueue;
}

void ReplyPacer::offer(Age age, net::HttpReply reply, Reader reader) {
  queue(age).bytes_wanted += net::body_size(reply);
  has_room_for(age) ? send(age, std::move(reply), std::move(reader)) : reader.respond(busy_reply());
}

net::HttpReply ReplyPacer::busy_reply() const {
  return net::error_reply(options_.busy_status, "busy", "too many are waiting; ask another server");
}

void ReplyPacer::send(Age age, net::HttpReply reply, Reader reader) {
  const size_t bytes = net::body_size(reply);
  if (age == Age::older) {
    older_bytes_per_s_ = older_bytes_per_s() + bytes / Seconds(kMemory).count();
    older_wanted_at_ = loop_.now();
  } else {
    note_demand(bytes);
  }
  queue(age).bytes += bytes;
  queue(age).replies.push_back({std::move(reply), std::move(reader), bytes, loop_.now()});
  if (waiting() == 1) alarm_.ring_by(next_);
}

void ReplyPacer::note_demand(size_t bytes) {
  const Duration gap = loop_.now() - std::exchange(wanted_at_, loop_.now());
  const double kept = fading(gap, kMemory);
  wanted_bytes_per_s_ = wanted_bytes_per_s_ * kept + bytes / Seconds(kMemory).count();
  most_wanted_bytes_per_s_ = std::max(most_wanted_bytes_per_s_, wanted_bytes_per_s_);
  largest_bytes_ = std::max<double>(largest_bytes_ * kept, bytes);
  const Waiting newest = waiting_through(Age::newest_details);
  if (newest.replies == 0) crowd_ = crowd_bytes_ = 0;
  crowd_ = std::max(crowd_, newest.replies + 1);
  crowd_bytes_ = std::max(crowd_bytes_, newest.bytes + bytes);
}

double ReplyPacer::older_bytes_per_s() const {
  return older_bytes_per_s_ * fading(loop_.now() - older_wanted_at_, kMemory);
}

double ReplyPacer::bytes_per_s() const {
  const double lately =
      std::min(wanted_bytes_per_s_ + older_bytes_per_s(), most_wanted_bytes_per_s_);
  const double wanted = std::max(lately, wanted_bytes_per_s_ + behind_.bytes_per_s(loop_.now()));
  return options_.link_bytes_per_s.value_or(
      std::max({options_.least_bytes_per_s, options_.headroom * wanted,
                crowd_bytes_ / Seconds(kLongestWait).count(),
                largest_bytes_ / Seconds(kLongestReply).count()}));
}

void ReplyPacer::send_due() {
  const Instant now = loop_.now();
  // Those that go first may leave them no time at all.
  for (Queue& later : std::span(queues_).subspan(1)) {
    while (!later.replies.empty() && now - later.replies.front().since > 2 * kLongestQueue) {
      later.pop().reader.respond(busy_reply());
    }
  }
  // A timer that is a little late costs no rate, but a stall is not made up for in a burst.
  next_ = std::max(next_, now - kMostLateness);
  Duration gap{};
  while (waiting() > 0 && next_ <= now) {
    Queued first = std::ranges::find_if(queues_, [](const Queue& each) {
                     return !each.replies.empty();
                   })->pop();
    if (first.reader.has_left()) continue;
    const double rate = bytes_per_s();
    gap = std::chrono::duration_cast<Duration>(Seconds(first.bytes / rate));
    next_ += gap;
    if (crowd_ >= kLeastCrowd && gap >= kTick)
      first.reply.bytes_per_s = std::min<double>(rate / kRepliesAtOnce, UINT32_MAX);
    bytes_sent_ += first.bytes;
    first.reader.respond(std::move(first.reply));
  }
  if (waiting() > 0) alarm_.ring_by(gap < kTick ? std::max(next_, now + kTick) : next_);
}

}  // namespace pledger::fanout
