#include "validator/feed/reply_pacer.h"

#include "base/fading.h"

namespace pledger::validator {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr double kLeastBytesPerS = 20e6;  // So that a few caches are hardly delayed.
constexpr Duration kMemory = std::chrono::seconds(2);
constexpr double kHeadroom = 1.1;
// One reply is a hundred packets, and a vote behind them would wait for all. So the kernel spaces
// each one's packets, to a share of the rate, and a few replies leave side by side.
constexpr size_t kRepliesAtOnce = 4;
constexpr size_t kLeastCrowd = 16;
constexpr Duration kMostLateness = std::chrono::milliseconds(2);

}  // namespace

void ReplyPacer::send(net::HttpReply reply, HttpRespond respond) {
  const size_t bytes = net::body_size(reply);
  note_demand(bytes);
  if (queue_.empty()) crowd_ = crowd_bytes_ = 0;
  queued_bytes_ += bytes;
  queue_.push_back({std::move(reply), std::move(respond), bytes});
  crowd_ = std::max(crowd_, queue_.size());
  crowd_bytes_ = std::max(crowd_bytes_, queued_bytes_);
  alarm_.ring_by(next_);
}

void ReplyPacer::note_demand(size_t bytes) {
  const Duration gap = loop_.now() - std::exchange(wanted_at_, loop_.now());
  wanted_bytes_per_s_ =
      wanted_bytes_per_s_ * fading(gap, kMemory) + bytes / Seconds(kMemory).count();
}

double ReplyPacer::bytes_per_s() const {
  return std::max({kLeastBytesPerS, kHeadroom * wanted_bytes_per_s_,
                   crowd_bytes_ / Seconds(kLongestWait).count()});
}

void ReplyPacer::send_due() {
  // A timer that is a little late costs no rate, but a stall is not made up for in a burst.
  next_ = std::max(next_, loop_.now() - kMostLateness);
  for (; !queue_.empty() && next_ <= loop_.now(); queue_.pop_front()) {
    Queued& first = queue_.front();
    const double rate = bytes_per_s();
    next_ += std::chrono::duration_cast<Duration>(Seconds(first.bytes / rate));
    queued_bytes_ -= first.bytes;
    if (crowd_ >= kLeastCrowd)
      first.reply.bytes_per_s = std::min<double>(rate / kRepliesAtOnce, UINT32_MAX);
    first.respond(std::move(first.reply));
  }
  if (!queue_.empty()) alarm_.ring_by(next_);
}

}  // namespace pledger::validator
