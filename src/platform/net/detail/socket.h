// TCP sockets behind plain callbacks, so that only socket.cpp pays for compiling Asio's.
#pragma once

#include "base/bytes.h"
#include "base/descriptor.h"
#include "net/address.h"
#include "net/event_loop.h"
#include "net/line.h"

namespace pledger::net {

// What a connection could send now, without waiting for an acknowledgement.
struct SendRoom {
  int64_t packets = 0;  // Below zero if some are waiting already.
  uint32_t packet_bytes = 1;
  bool is_link_full = false;  // Its packets meet a queue, and some have lately been lost.

  int64_t packets_for(size_t bytes) const { return (bytes + packet_bytes - 1) / packet_bytes; }
};

// Use it only on its loop, and keep it alive until its callbacks have run.
class Socket {
 public:
  explicit Socket(EventLoop& loop);
  Socket& operator=(Socket&& other) noexcept;
  ~Socket();

  void adopt(Descriptor descriptor);
  void put_on(std::shared_ptr<Line> line);  // Before `connect`. It may be null.
  void connect(const Address& address, Callback<Result<>> done);
  void read_some(std::span<uint8_t> into, Callback<Result<size_t>> done);
  void write_some(ByteView bytes, Callback<Result<size_t>> done);
  // These two never wait. They return 0 on an error too, which the two above then report.
  size_t read_now(std::span<uint8_t> into);
  size_t write_now(ByteView bytes);
  void limit_rate(uint32_t bytes_per_s);  // Of sending. 0 lifts the limit.
  // As large as the kernel allows, up to this. The buffer then no longer grows by itself.
  void set_send_buffer(int bytes);
  void end_sending();
  void close();
  // Gives up the connection, so that another loop can adopt it. Nothing may be under way.
  Descriptor release();

  EventLoop& loop() const;
  std::string remote_host() const;
  uint64_t moved_bytes() const;  // See bytes_moved_on.
  Duration least_round_trip() const;
  Duration usual_round_trip() const;  // Lately, with queues and delayed acknowledgements.
  SendRoom send_room() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// What limits count as one client: an IPv4 address, or the /64 of an IPv6 address.
std::string network_of(const Descriptor& socket);

// Make and destroy it on its loop.
class Listener {
 public:
  static Result<Listener> open(EventLoop& loop, const Address& address,
                               Callback<Descriptor> on_accept);
  Listener(Listener&&) = default;
  ~Listener();

  uint16_t port() const;

 private:
  struct State;
  explicit Listener(std::shared_ptr<State> state) : state_(std::move(state)) {}

  std::shared_ptr<State> state_;
};

}  // namespace pledger::net
