// Connects to whichever of a host's addresses answers first, as RFC 8305 describes.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <list>

#include "net/detail/reactor.h"

namespace pledger::net {

using TcpSocket = asio::basic_stream_socket<asio::ip::tcp, Executor>;

// The next address is tried when one fails, or has been silent for a moment. Use it on one loop.
class Dial : public std::enable_shared_from_this<Dial> {
 public:
  using Done = Callback<ErrorCode, TcpSocket>;

  // `done` runs once, in a later task. `endpoints` must not be empty.
  static std::shared_ptr<Dial> begin(const Executor& executor,
                                     std::vector<asio::ip::tcp::endpoint> endpoints, Done done);
  Dial(const Executor& executor, std::vector<asio::ip::tcp::endpoint> endpoints, Done done)
      : timer_(executor), endpoints_(std::move(endpoints)), done_(std::move(done)) {}

  void cancel();

 private:
  void try_next();
  void on_outcome(TcpSocket& socket, ErrorCode error);

  AsioTimer timer_;
  std::vector<asio::ip::tcp::endpoint> endpoints_;
  std::list<TcpSocket> tries_;
  size_t failures_ = 0;
  bool is_cancelled_ = false;
  Done done_;
};

}  // namespace pledger::net
