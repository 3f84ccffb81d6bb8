#include "group/server/links.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/codec.h"
#include "base/temp_dir.h"
#include "net/ports.h"
#include "testing/eventually.h"

namespace pledger::group {
namespace {

using namespace std::chrono_literals;

TEST(Links, AMemberOfAnEarlierReleaseIsRefused) {
  const auto ports = net::ReservedPorts::reserve(kMembers * kPortsOfMember).value();
  std::vector<net::Identity> authorities;
  Roster roster;
  for (NodeId id = 0; id < kMembers; ++id) {
    const net::Address address = net::Address{"127.0.0.1", ports.first()}.plus(id * kPortsOfMember);
    const net::Identity& authority = authorities.emplace_back(net::make_authority("member"));
    roster.seats.push_back({0, address, authority.certificate_pem});
  }

  const TempDir data;
  net::EventLoop loop("members");
  std::array<std::optional<Links>, 2> upgraded;
  loop.call([&] {
    for (NodeId id = 0; id < static_cast<NodeId>(upgraded.size()); ++id) {
      upgraded[id].emplace(loop, MemberFile(data.path(), notes::random_seed()),
                           Member{id, authorities[id], roster}, "127.0.0.1",
                           Links::Handlers{.on_closed = [](NodeId) {}});
      EXPECT_TRUE(upgraded[id]->open());
    }
  });

  // As releases 0.2 and 0.3 open their links.
  net::MeshOptions options{.name = "wallet group",
                           .self = 2,
                           .listen = roster.seats[2].peer(),
                           .identity = net::issue(authorities[2], {.name = "wallet group"}).value(),
                           .version = 1,
                           .digest = encode(roster.group)};
  for (const Seat& seat : roster.seats) options.peers.push_back({seat.peer(), seat.authority_pem});
  std::atomic<int> connections = 0;
  auto earlier =
      net::Mesh::open(loop, options, {.on_connected = [&](net::PeerId) { ++connections; }}).value();

  EXPECT_TRUE(testing::eventually([&] {
    bool is_linked = false;
    loop.call([&] { is_linked = upgraded[0]->can_reach(1); });
    return is_linked;
  }));
  std::this_thread::sleep_for(500ms);
  EXPECT_EQ(connections, 0);
  earlier.reset();
  loop.stop();
}

}  // namespace
}  // namespace pledger::group
