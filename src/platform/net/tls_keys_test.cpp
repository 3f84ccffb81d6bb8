#include <gtest/gtest.h>

#include <map>

#include "net/certifying.h"
#include "net/detail/tls_session.h"

namespace pledger::net {
namespace {

// Returns what the receiver reads, and adds the bytes on the wire to `sizes`.
Bytes pass_between(TlsSession& sender, TlsSession& receiver, ByteView plain,
                   std::map<size_t, size_t>& sizes) {
  Bytes wire;
  EXPECT_TRUE(sender.encrypt(plain, wire));
  ++sizes[wire.size()];
  receiver.receive(wire);
  Bytes read;
  std::array<uint8_t, 16> room{};
  while (const size_t size = receiver.decrypt(room).value())
    read.insert(read.end(), room.begin(), room.begin() + size);
  return read;
}

TEST(TlsKeys, ALongConnectionChangesItsKeyAndLosesNothing) {
  const Identity authority = make_authority("office");
  const Identity leaf = issue(authority, {.name = "relay", .hosts = {"relay.example"}}).value();
  TlsSession server(Tls::make({.identity = leaf}).value());
  TlsSession client(Tls::make({.roots_pem = {authority.certificate_pem}}).value());
  server.begin_as_server();
  client.begin_as_client("relay.example");
  std::map<size_t, size_t> sizes;
  for (int flight = 0; flight < 2; ++flight) {
    pass_between(client, server, {}, sizes);
    pass_between(server, client, {}, sizes);
  }
  ASSERT_TRUE(client.is_established() && server.is_established());

  sizes.clear();
  for (size_t record = 0; record < TlsSession::kRecordsForOneKey + 10; ++record) {
    const Bytes plain{static_cast<uint8_t>(record)};
    ASSERT_EQ(pass_between(server, client, plain, sizes), plain);
  }
  ASSERT_EQ(sizes.size(), 2);
  EXPECT_EQ(sizes.rbegin()->second, 1) << "one write also carries the update";
  EXPECT_EQ(pass_between(client, server, Bytes{7}, sizes), Bytes{7});
  EXPECT_TRUE(client.is_established() && server.is_established());
}

}  // namespace
}  // namespace pledger::net
