// What a wallet says when a real relay will not carry its calls.
#include <gmock/gmock.h>

#include <future>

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

// Relays that answer every request, under certificates that name these operators.
class OperatorsTest : public ObstacleTest {
 protected:
  void connect(const std::vector<std::string>& operators, bool is_light) {
    Endpoints endpoints{.tls = as(office, 9), .needs_independent_relays = is_light};
    for (const std::string& name : operators) {
      const auto identity = net::issue(office, {.name = "relay", .operator_name = name});
      const auto tls = net::Tls::make({net::renew(office, identity.value()).value()});
      relays.push_back(net::HttpServer::open({.listen = {"127.0.0.1", 0}, .tls = tls.value()},
                                             [this](const net::HttpRequest& request,
                                                    const net::Responder& responder) {
                                               if (request.method == "POST") ++calls_seen;
                                               responder.send({});
                                             })
                           .value());
      endpoints.relays.push_back({"127.0.0.1", relays.back()->port()});
    }
    transport = open_https_transport(loop, std::make_shared<Endpoints>(endpoints));
    give_a_validator_to("Alder Bank");
  }

  void give_a_validator_to(const std::string& name) {
    feed.charter.validators.front().operator_name = name;
    loop.call([&] { transport->follow(ledger::ValidatorSet::of_founders(feed.charter)); });
  }

  Response call_by(uint32_t route) {
    std::promise<Response> response;
    loop.call([&] {
      transport->post(route, 0, {1}, std::chrono::minutes(1),
                      [&](Response got) { response.set_value(std::move(got)); });
    });
    return response.get_future().get();
  }

  std::atomic<int> calls_seen = 0;
  std::vector<std::unique_ptr<net::HttpServer>> relays;
  net::EventLoop loop{"wallet"};
  std::unique_ptr<Transport> transport;
};

TEST_F(OperatorsTest, ALightWalletCallsOnlyThroughOneThatHasNoValidator) {
  connect({"alder bank", "", "Carrier"}, true);
  EXPECT_THAT(call_by(0).failure.message, ::testing::HasSubstr("alder bank has one"));
  EXPECT_THAT(call_by(1).failure.message, ::testing::HasSubstr("names none"));
  EXPECT_EQ(call_by(2).status, Response::kOk);
  give_a_validator_to("Carrier");
  EXPECT_EQ(call_by(2).failure.code, "untrusted_certificate");
  EXPECT_EQ(calls_seen, 1);
}

TEST_F(OperatorsTest, AFullWalletPrefersOneThatHasNoValidator) {
  connect({"Alder Bank", "Alder Bank", "Carrier"}, false);
  for (const uint32_t route : {0, 1, 2}) EXPECT_EQ(call_by(route).status, Response::kOk);
  loop.call([&] {
    for (int wallet = 0; wallet < 20; ++wallet) EXPECT_EQ(Routes(loop, *transport).best(), 2);
  });
}

TEST_F(ObstacleTest, NamesARelayThatIsDown) { expect_obstacle(as(office, 9), "unreachable"); }

}  // namespace
}  // namespace pledger::wallet
