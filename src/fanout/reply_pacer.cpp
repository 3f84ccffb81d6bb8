#include "fanout/reply_pacer.h"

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
// A reader that would wait longer is better off at another server.
constexpr Duration kLongestQueue = 500ms;

}  // namespace

ReplyPacer::Queued ReplyPacer::Queue::pop() {
  Queued first = std::move(replies.front());
  replies.pop_front();
  bytes -= first.bytes;
  return first;
}

bool ReplyPacer::has_room_for(Age age) const {
  const size_t ahead = newest_.bytes + (age == Age::older ? older_.bytes : 0);
  return Seconds(ahead / bytes_per_s()) < kLongestQueue;
}

net::HttpReply ReplyPacer::busy_reply() const {
  return net::error_reply(options_.busy_status, "busy", "too many are waiting; ask another server");
}

void ReplyPacer::send(Age age, net::HttpReply reply, Reader reader) {
  const size_t bytes = net::body_size(reply);
  if (age == Age::newest) note_demand(bytes);
  Queue& queue = age == Age::newest ? newest_ : older_;
  queue.bytes += bytes;
  queue.replies.push_back({std::move(reply), std::move(reader), bytes, loop_.now()});
  if (waiting() == 1) alarm_.ring_by(next_);
}

void ReplyPacer::note_demand(size_t bytes) {
  const Duration gap = loop_.now() - std::exchange(wanted_at_, loop_.now());
  wanted_bytes_per_s_ =
      wanted_bytes_per_s_ * fading(gap, kMemory) + bytes / Seconds(kMemory).count();
  if (newest_.replies.empty()) crowd_ = crowd_bytes_ = 0;
  crowd_ = std::max(crowd_, newest_.replies.size() + 1);
  crowd_bytes_ = std::max(crowd_bytes_, newest_.bytes + bytes);
}

double ReplyPacer::bytes_per_s() const {
  return options_.link_bytes_per_s.value_or(
      std::max({options_.least_bytes_per_s, options_.headroom * wanted_bytes_per_s_,
                crowd_bytes_ / Seconds(kLongestWait).count()}));
}

void ReplyPacer::send_due() {
  const Instant now = loop_.now();
  // The newest may leave them no time at all.
  while (!older_.replies.empty() && now - older_.replies.front().since > 2 * kLongestQueue) {
    older_.pop().reader.respond(busy_reply());
  }
  // A timer that is a little late costs no rate, but a stall is not made up for in a burst.
  next_ = std::max(next_, now - kMostLateness);
  Duration gap{};
  while (waiting() > 0 && next_ <= now) {
    Queued first = (newest_.replies.empty() ? older_ : newest_).pop();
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
