#include <dlfcn.h>
#include <gmock/gmock.h>
#include <netdb.h>
#include <netinet/in.h>

#include <future>

#include "protocol/envelope.h"
#include "protocol/second_word.h"
#include "relay/https_upstream.h"
#include "relay/test_rig.h"

namespace {

constexpr std::string_view kName = "validator.test";
std::atomic<bool> is_name_known = false;

}  // namespace

// Stands in for DNS for that one name.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): libc's names are reserved.
extern "C" int getaddrinfo(const char* host, const char* port, const addrinfo* hints,
                           addrinfo** found) {
  static const auto kUsual =
      reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  if (host == nullptr || host != kName) return kUsual(host, port, hints, found);
  return is_name_known ? kUsual("127.0.0.1", port, hints, found) : EAI_AGAIN;
}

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
    responder.send({200, {}, {net::share(seen + " "), net::share(request.body)}});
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

  bool logged(std::string_view text) const { return log().find(text) != std::string::npos; }

  bool serves_a_new_seal(const net::Tls& as) {
    const ledger::SealNumber seal = feed.close_seal();
    Bytes expected;
    protocol::append_feed_file(expected, feed.files_of(seal).front());
    // A poll may end before the seal comes, but none may fail.
    net::HttpResponse response;
    return eventually([&] {
             response = send(as, {.target = protocol::feed_path({seal})}).value();
             return response.status != 204;
           }) &&
           response.body == expected;
  }

  static net::HttpRequest call(const std::string& id, size_t size = 3) {
    return {"POST", "/v1/call/" + id, {}, Bytes(size, 'x')};
  }

  const net::HttpRequest kFeed{.target = "/v1/seals/1/1/scan"};
};

TEST_F(RelayTest, ACallReachesItsValidatorWithNothingThatNamesTheMember) {
  ASSERT_TRUE(start()) << log();
  net::HttpRequest request = call("2?from=bank-01");
  request.headers = {
      {"User-Agent", "bank-01"}, {"X-Forwarded-For", "bank-01"}, {"Cookie", "bank-01"}};
  EXPECT_EQ(as_text(send(member("bank-01"), request).value().body),
            "2 /v1/call/2 host=" + to_string(config.validators[2]) + " content-length=3 xxx");
  EXPECT_EQ(send(member("bank-01"), call("1", protocol::kMaxEnvelopeBytes)).value().status, 200);
  EXPECT_THAT(log(), Not(::testing::ContainsRegex("bank-01|xxx|v1/call")));
}

// The stand-in gives each connection to the next of its three threads.
TEST(Relay, AllMembersCallsReachAValidatorOnOneConnection) {
  TestRig rig(1, [](uint32_t, const net::HttpRequest&, const net::Responder& responder) {
    responder.send(
        net::make_reply(200, "text/plain", fmt::to_string(fmt::ptr(responder.sender()))));
  });
  rig.config.threads = 12;
  ASSERT_TRUE(rig.start()) << rig.log();
  net::EventLoop loop("members");
  std::set<Bytes> threads;
  for (int member = 0; member < 12; ++member) {
    const auto client = net::HttpClient::open(loop, {.server = rig.config.listen,
                                                     .tls = rig.member(std::to_string(member)),
                                                     .http2 = true,
                                                     .is_urgent = true});
    std::promise<Bytes> thread;
    loop.call([&] {
      client->request({"POST", "/v1/call/0"}, std::chrono::seconds(30),
                      [&](const auto& response) { thread.set_value(response.value().body); });
    });
    threads.insert(thread.get_future().get());
    loop.call([] {});  // Until then it may be using the promise.
  }
  EXPECT_EQ(threads.size(), 1);
}

TEST_F(RelayTest, ReachesAValidatorOnIpv4ByANameThatHasAnIpv6AddressToo) {
  for (net::Address& address : config.validators) address.host = "localhost";
  ASSERT_TRUE(start()) << log();
  EXPECT_EQ(send(member("bank-01"), call("0")).value().status, 200);
}

TEST_F(RelayTest, RefusesStrangersAndAllButCallsAndSeals) {
  config.barred = {"stolen #1"};
  ASSERT_TRUE(start()) << log();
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
  ASSERT_TRUE(start()) << log();
  const net::Tls bank = member("bank-01");
  EXPECT_EQ(send(bank, {.target = "/readyz"}).value().status, 200);
  validators.clear();
  EXPECT_TRUE(eventually([&] { return send(bank, {.target = "/readyz"}).value().status == 503; }));
}

TEST_F(RelayTest, LimitsEachMemberApart) {
  config.calls_per_second = 1;
  ASSERT_TRUE(start()) << log();
  const net::Tls eager = member("bank-01");
  EXPECT_TRUE(eventually([&] { return send(eager, call("0")).value().status == 429; }));
  EXPECT_EQ(send(eager, kFeed).value().status, 200);
  EXPECT_EQ(send(member("bank-02"), call("0")).value().status, 200);
}

TEST_F(RelayTest, TheFeedComesFromWhicheverValidatorsAreUp) {
  ASSERT_TRUE(start()) << log();
  validators[0].reset();
  const net::Tls bank = member("bank-01");
  for (int count = 0; count < 10; ++count) EXPECT_TRUE(serves_a_new_seal(bank));
  EXPECT_EQ(send(bank, call("0")).value().status, 503);
}

TEST_F(RelayTest, TheFeedGoesRoundAValidatorThatIsInNoQuorum) {
  ASSERT_TRUE(start()) << log();
  const net::Tls bank = member("bank-01");
  for (uint32_t id = 0; id < 3; ++id) {
    unready = id;
    for (int count = 0; count < 4; ++count) EXPECT_TRUE(serves_a_new_seal(bank));
  }
}

TEST_F(RelayTest, OneThatServesOnlyTheFeedRefusesCalls) {
  config.feed_only = true;
  ASSERT_TRUE(start()) << log();
  EXPECT_EQ(send(member("bank-01"), call("0")).value().status, 404);
  EXPECT_TRUE(serves_a_new_seal(member("bank-01")));
}

TEST_F(RelayTest, ItsMetricsAreServedWithoutTlsAndNameNobody) {
  ASSERT_TRUE(start()) << log();
  ASSERT_EQ(send(member("bank-01"), call("0")).value().status, 200);
  const Descriptor socket(::socket(AF_INET, SOCK_STREAM, 0));
  const sockaddr_in place{AF_INET, htons(config.metrics_listen.port), {htonl(INADDR_LOOPBACK)}};
  ASSERT_EQ(::connect(socket.get(), reinterpret_cast<const sockaddr*>(&place), sizeof place), 0);
  const std::string_view request = "GET /metrics HTTP/1.1\r\nConnection: close\r\n\r\n";
  ASSERT_EQ(::write(socket.get(), request.data(), request.size()), request.size());
  std::string reply(1 << 16, ' ');
  reply.resize(std::max<ssize_t>(0, ::recv(socket.get(), reply.data(), reply.size(), MSG_WAITALL)));
  EXPECT_THAT(reply, HasSubstr("pledger_relay_calls_total 1\n"));
  EXPECT_THAT(reply, Not(HasSubstr("bank-01")));
}

TEST_F(RelayTest, CallsToAValidatorThatStopsAcceptingFailAtOnceUntilItIsBack) {
  ASSERT_TRUE(start()) << log();
  const net::Tls bank = member("bank-01");
  ASSERT_EQ(send(bank, call("0")).value().status, 200);
  {
    const auto backlog = fall_silent(0);
    EXPECT_TRUE(eventually([&] { return logged("validator 0 is lost"); }));
    EXPECT_EQ(send(bank, call("0")).value().status, 503);
    EXPECT_EQ(send(bank, call("1")).value().status, 200);
    EXPECT_TRUE(serves_a_new_seal(bank));
  }
  serve(0, authorities[0]);
  EXPECT_TRUE(eventually([&] { return send(bank, call("0")).value().status == 200; }));
}

TEST_F(RelayTest, TheFeedGoesRoundAValidatorThatAcceptsAndNeverAnswers) {
  pause(0);
  EXPECT_TRUE(start()) << log();
  const net::Tls bank = member("bank-01");
  for (int count = 0; count < 4; ++count) EXPECT_TRUE(serves_a_new_seal(bank));
}

TEST_F(RelayTest, PassesNothingToAServerThatTheCharterDoesNotVouchFor) {
  serve(1, net::make_authority("validator"));
  ASSERT_TRUE(start()) << log();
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

TEST_F(RelayTest, UsesAValidatorWhoseNameIsFoundOnlyLaterAndOutlastsAFailureOfDns) {
  is_name_known = false;
  config.validators[2].host = kName;
  ASSERT_TRUE(start()) << log();
  const net::Tls bank = member("bank-01");
  EXPECT_EQ(send(bank, call("2")).value().status, 503);
  EXPECT_EQ(send(bank, call("1")).value().status, 200);
  is_name_known = true;
  EXPECT_TRUE(eventually([&] { return send(bank, call("2")).value().status == 200; }));
  validators[0].reset();
  EXPECT_TRUE(serves_a_new_seal(bank));
  is_name_known = false;
  EXPECT_EQ(send(bank, call("2")).value().status, 200);
  EXPECT_TRUE(serves_a_new_seal(bank));
}

TEST(AnIdThatARecoveryTookBack, IsNotAskedAndGivesNoSecondWord) {
  const ledger::SharedSet set = ledger::ValidatorSet::of_founders(TestValidators(3).charter);
  EXPECT_FALSE(protocol::has_second_word(*set, {0, 3}));
  net::EventLoop loop("upstream");
  for (const Trust trust : {Trust::charter, Trust::anyone}) {
    std::promise<bool> is_answered;
    const auto upstream = open_https_upstream(loop, {}, trust);
    loop.call([&] {
      upstream->request(
          set, 3, {}, std::chrono::seconds(1),
          [&](const auto& response) { is_answered.set_value(response.has_value()); }, nullptr);
    });
    EXPECT_FALSE(is_answered.get_future().get());
    loop.call([] {});
  }
}

}  // namespace
}  // namespace pledger::relay
