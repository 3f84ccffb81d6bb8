#include "validator/repair/pieces.h"

#include "crypto/random.h"

namespace pledger::validator {
namespace {

constexpr size_t kMaxMessageBytes = 256 << 20;
constexpr size_t kMaxQueuedBytes = 1 << 20;
constexpr Duration kStalledPause = 10ms;

// What one validator that catches up may get, from as many peers as it asks at once.
constexpr size_t kBytesPerSecond = 96 << 20;
constexpr size_t kMostSenders = 6;

Duration time_for(size_t bytes, size_t validators) {
  const size_t senders = std::min(validators - 1, kMostSenders);
  return time_to_move(bytes * senders, kBytesPerSecond);
}

}  // namespace

void PieceSender::send(ValidatorId to, SharedBytes message) {
  if (streams_.empty()) next_ = std::max(next_, context_.now());
  streams_.push_back({to, std::move(message), crypto::random<uint64_t>()});
  alarm_.ring_by(next_);
}

size_t PieceSender::waiting_for(ValidatorId peer) const {
  return std::ranges::count(streams_, peer, &Stream::to);
}

void PieceSender::send_next() {
  const Transport& transport = context_.transport;
  std::erase_if(streams_, [&](const Stream& stream) { return !transport.reaches(stream.to); });
  const auto stream = std::ranges::find_if(streams_, [&](const Stream& one) {
    return transport.queued_bytes(one.to) < kMaxQueuedBytes;
  });
  Duration pause = kStalledPause;
  if (stream != streams_.end()) {
    pause = time_for(send_piece(*stream), context_.size());
    if (stream->sent == stream->message->size()) streams_.erase(stream);
  }
  // A late timer is made up for, but only by one piece.
  next_ = std::max(next_ + pause, context_.now());
  if (!streams_.empty()) alarm_.ring_by(next_);
}

size_t PieceSender::send_piece(Stream& stream) const {
  const ByteView whole = *stream.message;
  const size_t size = std::min(whole.size() - stream.sent, context_.setup.policy.piece_bytes);
  if (size == whole.size()) {
    context_.transport.send(stream.to, stream.message);
  } else {
    context_.send(stream.to, Piece{stream.id, whole.size(), stream.sent,
                                   to_bytes(whole.subspan(stream.sent, size))});
  }
  stream.sent += size;
  return size;
}

std::optional<Message> PieceJoiner::add(ValidatorId from, const Piece& piece) {
  Partial& partial = partial_[from];
  if (piece.offset == 0) partial = {piece.message};
  if (piece.message != partial.id || piece.offset != partial.bytes.size() ||
      piece.total > kMaxMessageBytes) {
    return std::nullopt;
  }
  partial.bytes.insert(partial.bytes.end(), piece.bytes.begin(), piece.bytes.end());
  if (partial.bytes.size() < piece.total) return std::nullopt;
  auto message = decode_message(std::exchange(partial, {}).bytes);
  if (message && !std::holds_alternative<Piece>(*message)) return std::move(*message);
  context_.refuse(from, {"malformed", "its pieces are not a message"});
  return std::nullopt;
}

}  // namespace pledger::validator
