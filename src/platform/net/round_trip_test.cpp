#include "net/round_trip.h"

#include <gtest/gtest.h>

#include "net/detail/socket.h"
#include "net/ports.h"
#include "testing/eventually.h"

namespace pledger::net {
namespace {

using namespace std::chrono_literals;

TEST(RoundTrip, ABusyServerIsAsNearAsAnIdleOneAndAClosedPortGivesNothing) {
  const auto ports = ReservedPorts::reserve(2).value();
  const Address busy{"127.0.0.1", ports.first()};
  EventLoop server("server");
  std::optional<Listener> listener;
  server.call([&] { listener.emplace(Listener::open(server, busy, [](Descriptor) {}).value()); });

  std::atomic<int> of_busy = 0;
  std::atomic<int> of_closed = 0;
  EventLoop client("client");
  // The server's only thread is held here until the result has come.
  server.call([&] {
    client.call([&] {
      measure_round_trip(client, busy.plus(1), 1min, [&](Duration) { ++of_closed; });
      measure_round_trip(client, busy, 1min, [&](Duration took) { of_busy += took > 0s ? 1 : 0; });
    });
    EXPECT_TRUE(testing::eventually([&] { return of_busy == 1; }));
    listener.reset();
  });
  client.stop();
  EXPECT_EQ(of_closed, 0);
}

}  // namespace
}  // namespace pledger::net
