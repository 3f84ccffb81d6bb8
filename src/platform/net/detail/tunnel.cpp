#include "net/detail/tunnel.h"

#include <fmt/format.h>

#include "net/detail/http1_wire.h"

namespace pledger::net {
namespace {

// A TLS client speaks first, so all that comes before it does is the proxy's reply.
class Tunnel : public std::enable_shared_from_this<Tunnel> {
 public:
  Tunnel(Socket& socket, const Proxy& proxy, const Address& server, Callback<Result<>> done)
      : socket_(socket),
        proxy_(proxy.address),
        unsent_(tunnel_request(proxy, server)),
        done_(std::move(done)) {}

  void open() {
    socket_.connect(proxy_, [self = shared_from_this()](const Result<>& connected) {
      connected ? self->write() : self->give_up(connected.error().message);
    });
  }

 private:
  void write() {
    if (unsent_.empty()) return read();
    socket_.write_some(as_bytes(unsent_), [self = shared_from_this()](const Result<size_t>& size) {
      if (!size) return self->give_up(size.error().message);
      self->unsent_.erase(0, *size);
      self->write();
    });
  }

  void read() {
    socket_.read_some(buffer_, [self = shared_from_this()](const Result<size_t>& size) {
      size ? self->take(ByteView(self->buffer_).first(*size)) : self->give_up(size.error().message);
    });
  }

  void take(ByteView bytes) {
    unparsed_ += as_text(bytes);
    const Result<size_t> used = parser_->feed(as_bytes(unparsed_));
    if (!used) return give_up(used.error().message);
    unparsed_.erase(0, *used);
    if (!parser_->has_header()) return read();
    const unsigned status = parser_->message.status;
    status / 100 == 2 ? done_({}) : give_up(fmt::format("it answered with status {}", status));
  }

  void give_up(const std::string& why) {
    done_(fail("closed", fmt::format("the proxy {} in HTTPS_PROXY: {}", to_string(proxy_), why)));
  }

  Socket& socket_;
  const Address proxy_;
  std::string unsent_;
  std::array<uint8_t, 1024> buffer_{};
  std::string unparsed_;
  const std::unique_ptr<HttpParser> parser_ =
      HttpParser::make(HttpParser::Expect::response_to_head, kMaxResponseHeaderBytes, SIZE_MAX);
  Callback<Result<>> done_;
};

}  // namespace

void connect_by_proxy(Socket& socket, const Address& server, Callback<Result<>> done) {
  const auto proxy = proxy_for(server.host);
  if (!proxy) return socket.loop().post(std::bind_front(std::move(done), fail(proxy.error())));
  if (!*proxy) return socket.connect(server, std::move(done));
  std::make_shared<Tunnel>(socket, **proxy, server, std::move(done))->open();
}

}  // namespace pledger::net
