#include "net/round_trip.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include "net/detail/socket.h"
#include "net/proxy.h"

namespace pledger::net {

void measure_round_trip(EventLoop& loop, const Address& server, Duration timeout,
                        Callback<Duration> done) {
  const auto proxy = proxy_for(server.host);
  if (!proxy || *proxy) return;
  const auto socket = std::make_shared<Socket>(loop);
  socket->connect(server, [socket, done = std::move(done)](const Result<>& connected) mutable {
    if (!connected) return;
    const Descriptor connection = socket->release();
    tcp_info info{};
    socklen_t size = sizeof info;
    // It is zero if the first packet was lost, and the kernel could not tell which was answered.
    if (::getsockopt(connection.get(), IPPROTO_TCP, TCP_INFO, &info, &size) == 0 &&
        info.tcpi_rtt > 0) {
      done(std::chrono::microseconds(info.tcpi_rtt));
    }
  });
  loop.after(timeout, [unanswered = std::weak_ptr(socket)] {
    if (const auto open = unanswered.lock()) open->close();
  });
}

}  // namespace pledger::net
