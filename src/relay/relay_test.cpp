#include <gmock/gmock.h>
#include <netinet/in.h>

#include <future>

#include "protocol/envelope.h"
#include "relay/addresses.h"
#include "relay/test_rig.h"

namespace pledger::relay {
namespace {

using testing::eventually;
using ::testing::HasSubstr;
using ::testing::Not;

// Each of three validators answers with its id and all that it saw.
class RelayTest : public ::testing::Test, public TestRig {
 protected:
  RelayTest() : TestRig(3, std::bind_front(&RelayTest::echo, this)) {}

  void echo(uint32_t id, const net::HttpRequest& request, const net::Responder& responder) const {
    std::string seen = std::to_string(id) + " " + request.target + request.client_name;
    for (const auto& [name, value] : request.headers) {
      seen.append(" ").append(name).append("=").append(value);
    }
    responder.send(
        {id == unready ? 503U : 200U, {}, {net::share(seen + " "), net::share(request.body)}});
  }

  void TearDown() override { validators.clear(); }

  Result<net::HttpResponse> send(const net::Tls& as, const net::HttpRequest& request) const {
    std::promise<Result<net::HttpResponse>> outcome;
    net::EventLoop loop("member");
    const auto client =
        net::HttpClient::open(loop, {.server = config.listen, .tls = as, .http2 = true});
    loop.call([&] {
      client->request(request, std::chrono::seconds(30),
                      [&](auto response) { outcome.set_value(std::move(response)); });
    });
    return outcome.get_future().get();
  }

  // While the result lives, attempts to connect get no reply, since its listener's queue is full.
  std::array<Descriptor, 2> fall_silent(uint32_t id) {
    validators[id].reset();
    std::array sockets{Descriptor(::socket(AF_INET, SOCK_STREAM, 0)),
                       Descriptor(::socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0))};
    const sockaddr_in place{AF_INET, htons(config.validators[id].port), {htonl(INADDR_LOOPBACK)}};
    const auto* address = reinterpret_cast<const sockaddr*>(&place);
    const int yes = 1;
    PLEDGER_CHECK(::setsockopt(sockets[0].get(), SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes) == 0 &&
                  ::bind(sockets[0].get(), address, sizeof place) == 0 &&
                  ::listen(sockets[0].get(), 0) == 0);
    PLEDGER_CHECK(::connect(sockets[1].get(), address, sizeof place) == 0 || errno == EINPROGRESS);
    return sockets;
  }

  bool logged(std::string_view text) const {
    return read_text_file(log).value().find(text) != std::string::npos;
  }

  static net::HttpRequest call(const std::string& id, size_t size = 3) {
    return {"POST", "/v1/call/" + id, {}, Bytes(size, 'x')};
  }

  const net::HttpRequest kFeed{.target = "/v1/seals/1/1/scan"};
  std::atomic<uint32_t> unready = UINT32_MAX;
};

TEST_F(RelayTest, ACallReachesItsValidatorWithNothingThatNamesTheMember) {
  ASSERT_TRUE(start()) << process::end_of_log(log);
  net::HttpRequest request = call("2?from=bank-01");
  request.headers = {
      {"User-Agent", "bank-01"}, {"X-Forwarded-For", "bank-01"}, {"Cookie", "bank-01"}};
  EXPECT_EQ(as_text(send(member("bank-01"), request).value().body),
            "2 /v1/call/2 content-length=3 host=validator xxx");
  EXPECT_EQ(send(member("bank-01"), call("1", protocol::kMaxEnvelopeBytes)).value().status, 200);
  EXPECT_THAT(process::end_of_log(log), Not(::testing::ContainsRegex("bank-01|xxx|v1/call")));
}

TEST_F(RelayTest, ReachesAValidatorOnIpv4ByANameThatHasAnIpv6AddressToo) {
  for (net::Address& address : config.validators) address.host = "localhost";
  ASSERT_TRUE(start()) << process::end_of_log(log);
  EXPECT_EQ(send(member("bank-01"), call("0")).value().status, 200);
}

TEST_F(RelayTest, RefusesStrangersAndAllButCallsAndSeals) {
  config.barred = {"stolen #1"};
  ASSERT_TRUE(start()) << process::end_of_log(log);
  EXPECT_FALSE(send(net::Tls::make({{}, {office.certificate_pem}}).value(), call("0")));
  const auto forged =
      net::issue(net::make_authority("office"), net::client_leaf("bank-01")).value();
  EXPECT_FALSE(send(net::Tls::make({forged, {office.certificate_pem}}).value(), call("0")));
  EXPECT_EQ(send(member("stolen #1"), call("0")).value().status, 403);
  const net::Tls bank = member("bank-01");
  EXPECT_EQ(send(bank, call("3")).value().status, 404);
  EXPECT_EQ(send(bank, {.target = "/metrics"}).value().status, 404);
  EXPECT_EQ(send(bank, {.target = "/v1/call/0"}).value().status, 404);
  EXPECT_EQ(send(bank, call("0", protocol::kMaxEnvelopeBytes + 1)).value().status, 413);
}

TEST_F(RelayTest, AnswersAWalletsPingByWhetherAnyValidatorIsReady) {
  ASSERT_TRUE(start()) << process::end_of_log(log);
  const net::Tls bank = member("bank-01");
  EXPECT_EQ(send(bank, {.target = "/readyz"}).value().status, 200);
  validators.clear();
  EXPECT_TRUE(eventually([&] { return send(bank, {.target = "/readyz"}).value().status == 503; }));
}

TEST_F(RelayTest, LimitsEachMemberApart) {
  config.calls_per_second = 1;
  ASSERT_TRUE(start()) << process::end_of_log(log);
  const net::Tls eager = member("bank-01");
  EXPECT_TRUE(eventually([&] { return send(eager, call("0")).value().status == 429; }));
  EXPECT_EQ(send(eager, kFeed).value().status, 200);
  EXPECT_EQ(send(member("bank-02"), call("0")).value().status, 200);
}

TEST_F(RelayTest, TheFeedComesFromWhicheverValidatorIsReady) {
  ASSERT_TRUE(start()) << process::end_of_log(log);
  validators[0].reset();
  unready = 1;
  const net::Tls bank = member("bank-01");
  for (int count = 0; count < 10; ++count) {
    EXPECT_THAT(std::string(as_text(send(bank, kFeed).value().body)), ::testing::StartsWith("2 "));
  }
  EXPECT_EQ(send(bank, call("0")).value().status, 503);
}

TEST_F(RelayTest, CallsToAValidatorThatStopsAcceptingFailAtOnceUntilItIsBack) {
  ASSERT_TRUE(start()) << process::end_of_log(log);
  const net::Tls bank = member("bank-01");
  ASSERT_EQ(send(bank, call("0")).value().status, 200);
  {
    const auto backlog = fall_silent(0);
    EXPECT_TRUE(eventually([&] { return logged("call-0/validator-0 is DOWN"); }));
    EXPECT_EQ(send(bank, call("0")).value().status, 503);
    EXPECT_EQ(send(bank, call("1")).value().status, 200);
    EXPECT_THAT(std::string(as_text(send(bank, kFeed).value().body)),
                Not(::testing::StartsWith("0 ")));
  }
  serve(0, authorities[0]);
  EXPECT_TRUE(eventually([&] { return send(bank, call("0")).value().status == 200; }));
}

TEST_F(RelayTest, TheFeedGoesRoundAValidatorThatAcceptsAndNeverAnswers) {
  pause(0);
  EXPECT_TRUE(start()) << process::end_of_log(log);
  const net::Tls bank = member("bank-01");
  for (int count = 0; count < 4; ++count) {
    const auto response = send(bank, kFeed);
    EXPECT_TRUE(response && response->status == 200);
  }
}

TEST_F(RelayTest, PassesNothingToAServerThatTheCharterDoesNotVouchFor) {
  serve(1, net::make_authority("validator"));
  ASSERT_TRUE(start()) << process::end_of_log(log);
  EXPECT_EQ(send(member("bank-01"), call("1")).value().status, 503);
}

TEST_F(RelayTest, TheCheckFindsWhatWouldStopAStart) {
  EXPECT_TRUE(check(config));
  EXPECT_FALSE(exists(config.scratch));
  config.member_authority = folder / "absent.pem";
  EXPECT_THAT(check(config).error().message, HasSubstr("absent.pem"));
  config.validators.pop_back();
  EXPECT_THAT(check(config).error().message, HasSubstr("3 validators, but 2"));
}

TEST_F(RelayTest, TheCheckFindsAnExpiredCertificateAndAnotherLedgersValidator) {
  serve(1, net::make_authority("validator"));
  EXPECT_THAT(check(config).error().message, HasSubstr("another ledger"));
  const net::Leaf expired{.name = "relay", .lifetime = std::chrono::days(-3)};
  ASSERT_TRUE(net::write_identity(config.certificate, net::issue(office, expired).value()));
  EXPECT_THAT(check(config).error().message, HasSubstr("relay.pem: the certificate expired"));
}

TEST_F(RelayTest, UsesValidatorsWhoseNamesAreFoundOnlyAfterItHasStarted) {
  // It is no legal name, so the resolver fails without asking any server.
  for (net::Address& address : config.validators) address.host = "not!yet";
  ASSERT_TRUE(start()) << process::end_of_log(log);
  const net::Tls bank = member("bank-01");
  EXPECT_EQ(send(bank, call("2")).value().status, 503);
  ASSERT_TRUE(refresh_addresses(config, [](const std::string&) { return "127.0.0.1"; }));
  EXPECT_EQ(send(bank, call("2")).value().status, 200);
  EXPECT_TRUE(eventually([&] { return send(bank, kFeed).value().status == 200; }));
}

}  // namespace
}  // namespace pledger::relay
