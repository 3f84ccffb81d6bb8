// What a wallet says when a real relay will not carry its calls.
#include <gmock/gmock.h>

#include "relay/test_rig.h"
#include "wallet/link/client.h"
#include "wallet/link/https_transport.h"

namespace pledger::wallet {
namespace {

// Its validator answers as one does that cannot open an envelope.
class ObstacleTest : public ::testing::Test, public relay::TestRig {
 protected:
  ObstacleTest()
      : TestRig(1, [](uint32_t, const net::HttpRequest&, const net::Responder& responder) {
          responder.send(net::error_reply(400, "malformed", "not for this ledger"));
        }) {}

  net::Tls as(const net::Identity& authority, int days) const {
    const net::Leaf leaf{"mill", {}, net::Purpose::client_only, std::chrono::days(days)};
    return net::Tls::make({net::issue(authority, leaf).value(), {office.certificate_pem}}).value();
  }

  void expect_obstacle(const net::Tls& tls, const std::string& code) const {
    net::EventLoop loop("wallet");
    const auto charter = read_file(config.charter).and_then(ledger::decode_charter).value();
    const auto transport = open_https_transport(
        loop, std::make_shared<Endpoints>(Endpoints{.relays = {config.listen}, .tls = tls}));
    std::optional<Client> client;
    loop.call([&] {
      client.emplace(loop, *transport, Client::Validators::of(charter));
      client->confirm([](const protocol::Reply&) {});
    });
    Error said;
    EXPECT_TRUE(testing::eventually([&] {
      loop.call([&] { said = client->obstacle().value_or(Error{}); });
      return said.code == code;
    })) << said.code
        << ": " << said.message;
    loop.call([&] { client.reset(); });
  }
};

TEST_F(ObstacleTest, NamesAMembersCertificateThatIsExpiredOrFromAnotherOffice) {
  ASSERT_TRUE(start());
  expect_obstacle(as(office, -1), "certificate_expired");
  expect_obstacle(as(net::make_authority("other"), 9), "certificate_rejected");
}

TEST_F(ObstacleTest, NamesARelaysExpiredCertificate) {
  const net::Leaf expired{.name = "relay", .lifetime = std::chrono::days(-1)};
  const auto options = net::Tls::make({net::issue(office, expired).value()}).value();
  const auto relay = net::HttpServer::open({.listen = config.listen, .tls = options},
                                           [](const net::HttpRequest&, const net::Responder&) {});
  expect_obstacle(as(office, 9), "relay_certificate");
}

TEST_F(ObstacleTest, NamesABarredMemberAndAnotherLedgersCharter) {
  config.barred = {"mill"};
  ASSERT_TRUE(start());
  expect_obstacle(as(office, 9), "barred");
  expect_obstacle(member("loom"), "wrong_ledger");
}

TEST_F(ObstacleTest, NamesARelayThatIsDown) { expect_obstacle(as(office, 9), "unreachable"); }

}  // namespace
}  // namespace pledger::wallet
