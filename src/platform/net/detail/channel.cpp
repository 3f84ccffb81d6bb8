#include "net/detail/channel.h"

#include <algorithm>

#include "net/detail/tunnel.h"

namespace pledger::net {
namespace {

constexpr size_t kMostBytesPerCall = 256 << 10;
// What is to be sent starts this far into its buffer. Large buffers, OpenSSL's among them, start at
// a page, and AMD's Zen 3 copies slowly to an offset in a page that is just past the source's. That
// cost a relay a third more: see journal/relay-cpu.md.
constexpr size_t kSkewBytes = 2048;

// Every connection of a thread works in the same buffers, which therefore stay in the processor's
// cache. The next task may overwrite them.
struct Scratch {
  Bytes plain;
  Bytes wire;
  Bytes incoming;
};

Scratch& scratch() {
  thread_local Scratch buffers;
  return buffers;
}

// Thousands of idle connections must not each keep the buffer of their largest message.
void clear_and_trim(Bytes& buffer, size_t most_kept) {
  buffer.clear();
  if (buffer.capacity() > most_kept) buffer.shrink_to_fit();
}

}  // namespace

ByteView Channel::Outgoing::next() const {
  if (taken < head.size()) return as_bytes(head).subspan(taken);
  return body.subspan(taken - head.size());
}

Channel::Channel(EventLoop& loop, const Tls& tls, Limits limits)
    : loop_(&loop), limits_(limits), socket_(loop), tls_(tls) {}

void Channel::accept(Descriptor descriptor) {
  socket_.adopt(std::move(descriptor));
  tls_.begin_as_server();
  read();
}

void Channel::connect(const Address& address, const std::string& expected_host, Way way) {
  auto shake_hands = [self = shared_from_this(), expected_host](const Result<>& connected) {
    if (self->closed_) return;
    if (!connected) return self->abort(connected.error());
    self->on_connected();
    self->tls_.begin_as_client(expected_host);
    self->flush();
    self->read();
  };
  way == Way::direct ? socket_.connect(address, std::move(shake_hands))
                     : connect_by_proxy(socket_, address, std::move(shake_hands));
}

void Channel::close() {
  closed_ = true;
  socket_.close();
  queue_.clear();
  queued_bytes_ = 0;
}

void Channel::abort(const Error& reason) {
  if (closed_) return;
  const auto self = shared_from_this();  // The hook may drop the owner's pointer.
  close();
  on_closed(reason);
}

void Channel::read() {
  if (read_buffer_.empty()) read_buffer_.resize(limits_.least_read_bytes);
  socket_.read_some(read_buffer_, [self = shared_from_this()](const Result<size_t>& received) {
    if (self->closed_) return;
    received ? self->on_received(*received) : self->abort(received.error());
  });
}

void Channel::on_received(size_t received) {
  // A connection may move to another thread as its handshake ends, with bytes yet to be decrypted.
  const bool may_borrow = established_ && received == read_buffer_.size();
  if (!take_in(ByteView(read_buffer_).first(received))) return;
  if (may_borrow) {
    Bytes& incoming = scratch().incoming;
    incoming.resize(kMostBytesPerCall);
    if (!take_in(ByteView(incoming).first(socket_.read_now(incoming)))) return;
  }
  read();
}

bool Channel::take_in(ByteView encrypted) {
  received_bytes_ += encrypted.size();
  tls_.receive(encrypted);
  return decrypt();
}

// False if the connection has closed, or has left this loop.
bool Channel::decrypt() {
  std::array<uint8_t, TlsSession::kRecordBytes> plain;
  while (!closed_) {
    const Result<size_t> size = tls_.decrypt(plain);
    if (!size) {
      flush();  // The alert tells the other end why.
      abort(size.error());
      return false;
    }
    if (!established_ && tls_.is_established()) {
      established_ = true;
      if (EventLoop* other = writing_ ? nullptr : leave_for()) {
        unused_.assign(plain.begin(), plain.begin() + *size);
        move_to(*other);
        return false;
      }
      on_established();
    }
    if (*size == 0) break;
    if (!closed_) offer(ByteView(plain).first(*size));
  }
  if (tls_.has_outgoing() || !queue_.empty()) flush();
  return !closed_;
}

// The other loop may run the task at once, so this one must not touch the connection afterwards.
void Channel::move_to(EventLoop& other) {
  Descriptor descriptor = socket_.release();
  socket_ = Socket(other);
  loop_ = &other;
  other.post([self = shared_from_this(), descriptor = std::move(descriptor)]() mutable {
    self->socket_.adopt(std::move(descriptor));
    self->on_arrived();
    self->on_established();
    self->offer_unused();
    if (self->decrypt()) self->read();
  });
}

void Channel::offer(ByteView plain) {
  const bool behind = !unused_.empty();
  if (!behind) plain = plain.subspan(on_data(plain));
  unused_.insert(unused_.end(), plain.begin(), plain.end());
  if (behind) offer_unused();
  if (unused_.size() > limits_.most_unused_bytes) {
    abort({"too_large", "the other end sent more than the limit"});
  }
}

void Channel::offer_unused() {
  if (unused_.empty() || closed_) return;
  const auto used = static_cast<std::ptrdiff_t>(on_data(unused_));
  unused_.erase(unused_.begin(), unused_.begin() + used);
  if (unused_.empty()) clear_and_trim(unused_, limits_.least_read_bytes);
}

void Channel::send(std::string head, SharedBytes body) {
  const ByteView all = body ? ByteView(*body) : ByteView();
  send(std::move(head), std::move(body), all);
}

void Channel::send(std::string head, SharedBytes whole, ByteView part) {
  if (closed_) return;
  queued_bytes_ += head.size() + part.size();
  queue_.push_back({std::move(head), std::move(whole), part});
  if (writing_ || !established_ || std::exchange(flush_posted_, true)) return;
  loop_->post([self = shared_from_this()] {
    self->flush_posted_ = false;
    self->flush();
  });
}

void Channel::flush() {
  if (writing_ || closed_) return;
  Bytes& buffer = scratch().wire;
  buffer.resize(kSkewBytes);
  const Result<> encrypted = tls_.encrypt(established_ ? gather_queue() : ByteView(), buffer);
  if (!encrypted) return abort(encrypted.error());
  const ByteView wire = ByteView(buffer).subspan(kSkewBytes);
  if (wire.empty()) return;
  writing_ = true;
  const size_t written = socket_.write_now(wire);
  if (written == wire.size())
    return loop_->post([self = shared_from_this()] { self->end_write(); });
  write_buffer_ = to_bytes(wire.subspan(written));
  write(0);
}

// OpenSSL fills its records only from one run of bytes, and allocates a buffer for each run.
ByteView Channel::gather_queue() {
  Bytes& plain = scratch().plain;
  plain.resize(kSkewBytes);
  size_t size = 0;
  while (!queue_.empty() && size < kMostBytesPerCall) {
    Outgoing& outgoing = queue_.front();
    ByteView next = outgoing.next();
    next = next.first(std::min(next.size(), kMostBytesPerCall - size));
    plain.insert(plain.end(), next.begin(), next.end());
    size += next.size();
    outgoing.taken += next.size();
    if (outgoing.next().empty()) queue_.pop_front();
  }
  queued_bytes_ -= size;
  return ByteView(plain).last(size);
}

void Channel::write(size_t offset) {
  auto written = [self = shared_from_this(), offset](const Result<size_t>& size) {
    if (self->closed_) return;
    if (!size) return self->abort(size.error());
    if (offset + *size == self->write_buffer_.size()) return self->end_write();
    self->write(offset + *size);
    self->on_written();
  };
  socket_.write_some(ByteView(write_buffer_).subspan(offset), std::move(written));
}

void Channel::end_write() {
  writing_ = false;
  write_buffer_ = Bytes();
  flush();
  if (!closed_) on_written();
}

}  // namespace pledger::net
