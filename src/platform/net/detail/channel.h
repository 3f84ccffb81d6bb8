#pragma once

#include <deque>

#include "net/detail/socket.h"
#include "net/detail/tls_session.h"
#include "net/shared_bytes.h"

namespace pledger::net {

// One TLS connection, on which a subclass speaks its protocol. Own it through a shared_ptr, use it
// only on its loop, and close it to let it go.
class Channel : public std::enable_shared_from_this<Channel> {
 public:
  struct Limits {
    size_t least_read_bytes;   // Its own read buffer. Under load it borrows a larger one.
    size_t most_unused_bytes;  // Received and not yet used. More ends the connection.
  };

  Channel(EventLoop& loop, const Tls& tls, Limits limits);
  virtual ~Channel() = default;

  void accept(Descriptor descriptor);
  void offer_http2(bool is_urgent) { tls_.offer_http2(is_urgent); }
  enum class Way : uint8_t { direct, by_proxy };  // See connect_by_proxy.
  // The server's certificate must name `expected_host`, unless that is empty.
  void connect(const Address& address, const std::string& expected_host, Way way = Way::direct);

  // Queues `head` and then `body`. All that one task queues leaves in one write.
  void send(std::string head, SharedBytes body = nullptr);
  // The same for `part`, which lies within `whole`.
  void send(std::string head, SharedBytes whole, ByteView part);

  // No hook runs afterwards.
  void close();
  // Closes, and runs `on_closed`.
  void abort(const Error& reason);

  // Begins writing now, and not when the task ends.
  void flush();
  // Tells the other end that no more will come, and goes on receiving.
  void end_sending() { socket_.end_sending(); }
  void put_on(std::shared_ptr<Line> line) { socket_.put_on(std::move(line)); }
  void limit_rate(uint32_t bytes_per_s) { socket_.limit_rate(bytes_per_s); }
  void set_send_buffer(int bytes) { socket_.set_send_buffer(bytes); }
  // Offers the unused bytes again now. Not from inside `on_data`.
  void offer_unused();

  EventLoop& loop() const { return *loop_; }
  const Socket& socket() const { return socket_; }
  const TlsSession& tls() const { return tls_; }
  uint64_t received_bytes() const { return received_bytes_; }
  bool is_drained() const { return queue_.empty() && !writing_; }
  bool is_established() const { return established_; }
  bool is_closed() const { return closed_; }
  size_t queued_bytes() const { return queued_bytes_; }

 protected:
  // Asked once, as the handshake ends. With another loop the connection leaves this one, and that
  // loop runs `on_arrived` and then `on_established`.
  virtual EventLoop* leave_for() { return nullptr; }
  virtual void on_arrived() {}
  virtual void on_connected() {}  // The handshake begins.
  virtual void on_established() = 0;
  // Returns how many bytes it used. The rest are offered again with the next that arrive.
  virtual size_t on_data(ByteView bytes) = 0;
  virtual void on_written() {}  // The socket took some more.
  virtual void on_closed(const Error& reason) = 0;

 private:
  struct Outgoing {
    std::string head;
    SharedBytes owner;
    ByteView body;
    size_t taken = 0;  // Of head and body together.

    ByteView next() const;
  };

  void read();
  void on_received(size_t received);
  bool take_in(ByteView encrypted);
  bool decrypt();
  void move_to(EventLoop& other);
  void offer(ByteView plain);
  ByteView gather_queue();
  void write(size_t offset);
  void end_write();

  EventLoop* loop_;
  const Limits limits_;
  Socket socket_;
  TlsSession tls_;
  bool established_ = false;
  bool closed_ = false;

  Bytes read_buffer_;
  Bytes unused_;
  uint64_t received_bytes_ = 0;

  std::deque<Outgoing> queue_;
  size_t queued_bytes_ = 0;
  bool flush_posted_ = false;
  bool writing_ = false;
  Bytes write_buffer_;  // What the socket could not take at once.
};

}  // namespace pledger::net
