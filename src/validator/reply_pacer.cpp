#include "validator/reply_pacer.h"

namespace pledger::validator {
namespace {

// About 20 MB/s, so that a few caches are hardly delayed.
constexpr size_t kLeastBytesInLongestWait = 4 << 20;

}  // namespace

void ReplyPacer::send(net::HttpReply reply, HttpRespond respond) {
  const size_t bytes = net::body_size(reply);
  if (queue_.empty()) {
    bytes_in_longest_wait_ = kLeastBytesInLongestWait;
    next_ = std::max(next_, loop_.now());
  }
  queued_bytes_ += bytes;
  bytes_in_longest_wait_ = std::max(bytes_in_longest_wait_, queued_bytes_);
  queue_.push_back({std::move(reply), std::move(respond), bytes});
  alarm_.ring_by(next_);
}

void ReplyPacer::send_due() {
  for (; !queue_.empty() && next_ <= loop_.now(); queue_.pop_front()) {
    Queued& first = queue_.front();
    queued_bytes_ -= first.bytes;
    next_ += Duration(kLongestWait.count() * first.bytes / bytes_in_longest_wait_);
    first.respond(std::move(first.reply));
  }
  if (!queue_.empty()) alarm_.ring_by(next_);
}

}  // namespace pledger::validator
