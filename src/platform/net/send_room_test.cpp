#include <gtest/gtest.h>

#include "net/detail/socket.h"
#include "net/ports.h"
#include "testing/eventually.h"

namespace pledger::net {
namespace {

// A write that does not fit waits for an acknowledgement, however wide the windows are.
TEST(SendRoom, IsNoMoreThanTheSendBufferHolds) {
  const auto ports = ReservedPorts::reserve(1).value();
  const Address address{"127.0.0.1", ports.first()};
  EventLoop loop("both ends");
  std::optional<Listener> listener;
  std::optional<Descriptor> other_end;
  std::optional<Socket> socket;
  std::atomic<bool> is_connected = false;
  loop.call([&] {
    const auto keep = [&](Descriptor accepted) { other_end.emplace(std::move(accepted)); };
    listener.emplace(Listener::open(loop, address, keep).value());
    socket.emplace(loop).connect(address, [&](Result<> made) { is_connected = made.has_value(); });
  });
  EXPECT_TRUE(testing::eventually([&] { return is_connected.load(); }));
  loop.call([&] {
    socket->set_send_buffer(200'000);
    EXPECT_GT(socket->send_room().packets, 0);
    socket->set_send_buffer(8'000);
    const SendRoom room = socket->send_room();
    EXPECT_LE(room.packets * room.packet_bytes, 8'000);
    socket.reset();
    listener.reset();
  });
  loop.stop();
}

}  // namespace
}  // namespace pledger::net
