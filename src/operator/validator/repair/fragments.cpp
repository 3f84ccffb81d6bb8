#include "validator/repair/fragments.h"

#include "crypto/random.h"
#include "validator/message_limits.h"

namespace pledger::validator {
namespace {

constexpr size_t kMaxMessageBytes = 256 << 20;
constexpr size_t kMaxQueuedBytes = 1 << 20;
constexpr Duration kStalledPause = 10ms;

// What one validator that catches up may get, from as many peers as it asks at once.
constexpr size_t kBytesPerSecond = 96 << 20;
constexpr size_t kMostSenders = 6;

Duration time_for(size_t bytes, size_t senders) {
  return time_to_move(bytes * std::min(senders, kMostSenders), kBytesPerSecond);
}

}  // namespace

void FragmentSender::send(ValidatorId to, SharedBytes message) {
  if (streams_.empty()) next_ = std::max(next_, context_.now());
  streams_.push_back({to, std::move(message), crypto::random<uint64_t>()});
  alarm_.ring_by(next_);
}

size_t FragmentSender::waiting_for(ValidatorId peer) const {
  return std::ranges::count(streams_, peer, &Stream::to);
}

void FragmentSender::send_next() {
  const Transport& transport = context_.transport;
  std::erase_if(streams_, [&](const Stream& stream) { return !transport.reaches(stream.to); });
  const auto stream = std::ranges::find_if(streams_, [&](const Stream& one) {
    return transport.queued_bytes(one.to) < kMaxQueuedBytes;
  });
  Duration pause = kStalledPause;
  if (stream != streams_.end()) {
    const size_t senders = link_ == Link::awaited ? 0
                           : link_ == Link::free  ? 1
                                                  : context_.size() - 1;
    pause = time_for(send_fragment(*stream), senders);
    if (stream->sent == stream->message->size()) streams_.erase(stream);
  }
  // A late timer is made up for, but only by one fragment.
  next_ = std::max(next_ + pause, context_.now());
  if (!streams_.empty()) alarm_.ring_by(next_);
}

size_t FragmentSender::send_fragment(Stream& stream) const {
  const ByteView whole = *stream.message;
  const size_t size = std::min(whole.size() - stream.sent, context_.setup.policy.fragment_bytes);
  if (size == whole.size()) {
    context_.transport.send(stream.to, stream.message);
  } else {
    context_.send(stream.to, Fragment{stream.id, whole.size(), stream.sent,
                                      to_bytes(whole.subspan(stream.sent, size))});
  }
  stream.sent += size;
  return size;
}

std::optional<Message> FragmentJoiner::add(ValidatorId from, const Fragment& fragment) {
  Partial& partial = partial_[from];
  if (fragment.offset == 0) partial = {fragment.message};
  if (fragment.message != partial.id || fragment.offset != partial.bytes.size() ||
      fragment.total > kMaxMessageBytes) {
    return std::nullopt;
  }
  partial.bytes.insert(partial.bytes.end(), fragment.bytes.begin(), fragment.bytes.end());
  if (partial.bytes.size() < fragment.total) return std::nullopt;
  auto message = decode_from_peer(std::exchange(partial, {}).bytes);
  if (message && !std::holds_alternative<Fragment>(*message)) return std::move(*message);
  context_.refuse(from, {"malformed", "its fragments are not a message"});
  return std::nullopt;
}

}  // namespace pledger::validator
