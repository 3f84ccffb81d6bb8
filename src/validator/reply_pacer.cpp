#include "validator/reply_pacer.h"

namespace pledger::validator {
namespace {

// About 20 MB/s, so that a few caches are hardly delayed.
constexpr size_t kLeastBytesInLongestWait = 4 << 20;
// One reply is a hundred packets, and a vote behind them would wait for all. With a few replies
// leaving side by side, each at a share of the rate, it waits for a handful.
constexpr size_t kRepliesAtOnce = 4;
constexpr size_t kLeastCrowd = 16;

}  // namespace

void ReplyPacer::send(net::HttpReply reply, HttpRespond respond) {
  const size_t bytes = net::body_size(reply);
  if (queue_.empty()) {
    bytes_in_longest_wait_ = kLeastBytesInLongestWait;
    crowd_ = 0;
    next_ = std::max(next_, loop_.now());
  }
  queued_bytes_ += bytes;
  bytes_in_longest_wait_ = std::max(bytes_in_longest_wait_, queued_bytes_);
  queue_.push_back({std::move(reply), std::move(respond), bytes});
  crowd_ = std::max(crowd_, queue_.size());
  alarm_.ring_by(next_);
}

uint32_t ReplyPacer::rate_of_one_reply() const {
  if (crowd_ < kLeastCrowd) return 0;
  const uint64_t rate = bytes_in_longest_wait_ * std::chrono::seconds(1) / kLongestWait;
  return std::min<uint64_t>(rate / kRepliesAtOnce, UINT32_MAX);
}

void ReplyPacer::send_due() {
  for (; !queue_.empty() && next_ <= loop_.now(); queue_.pop_front()) {
    Queued& first = queue_.front();
    queued_bytes_ -= first.bytes;
    next_ += Duration(kLongestWait.count() * first.bytes / bytes_in_longest_wait_);
    first.reply.bytes_per_s = rate_of_one_reply();
    first.respond(std::move(first.reply));
  }
  if (!queue_.empty()) alarm_.ring_by(next_);
}

}  // namespace pledger::validator
