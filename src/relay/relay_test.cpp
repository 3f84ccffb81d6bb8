#include <gmock/gmock.h>

#include "base/files.h"
#include "ledger/genesis.h"
#include "net/http_client.h"
#include "net/http_server.h"
#include "net/ports.h"
#include "process/process.h"
#include "protocol/envelope.h"
#include "relay/haproxy.h"
#include "testing/eventually.h"
#include "testing/temp_dir.h"

namespace pledger::relay {
namespace {

using testing::eventually;
using ::testing::HasSubstr;
using ::testing::Not;

// The real HAProxy, in front of three servers that answer with their id and all that they saw.
class RelayTest : public ::testing::Test {
 protected:
  static constexpr uint32_t kValidators = 3;

  RelayTest() {
    ledger::Charter charter{.name = "test", .verifiers = 1};
    for (uint32_t id = 0; id < kValidators; ++id) {
      const net::Identity authority = net::make_authority("validator");
      ledger::ValidatorInfo& info = charter.validators.emplace_back();
      info.name = info.operator_name = std::to_string(id);
      info.signer.bytes[0] = info.envelope.bytes[0] = static_cast<uint8_t>(id);
      info.authority_pem = authority.certificate_pem;
      config.validators.push_back(first.plus(2 + id));
      serve(id, authority);
    }
    EXPECT_TRUE(write_file(config.charter, ledger::encode_charter(charter)));
    EXPECT_TRUE(write_file(config.member_authority, as_bytes(office.certificate_pem)));
    EXPECT_TRUE(
        net::write_identity(config.certificate, net::issue(office, {.name = "relay"}).value()));
  }

  ~RelayTest() override {
    if (relay) relay->kill();
  }

  void serve(uint32_t id, const net::Identity& authority) {
    const auto tls = net::Tls::make({net::issue(authority, {.name = "v", .hosts = {}}).value()});
    validators[id].reset();
    validators[id] =
        net::HttpServer::open(
            {.listen = config.validators[id], .tls = tls.value()},
            [this, id](const net::HttpRequest& request, const net::Responder& responder) {
              std::string seen = std::to_string(id) + " " + request.target + request.client_name;
              for (const auto& [name, value] : request.headers)
                seen.append(" ").append(name).append("=").append(value);
              responder.send({id == unready ? 503U : 200U,
                              {},
                              {net::share(seen + " "), net::share(request.body)}});
            })
            .value();
  }

  void start() {
    relay =
        process::Process::spawn(prepare(config).value(), log, process::Tie::dies_with_us).value();
    ASSERT_TRUE(eventually([&] { return !relay->is_alive() || send(member("office"), kFeed); }));
    ASSERT_TRUE(relay->is_alive()) << process::end_of_log(log);
  }

  net::Tls member(const std::string& name) const { return member(name, office); }
  net::Tls member(const std::string& name, const net::Identity& issuer) const {
    const auto identity = net::issue(issuer, {.name = name, .purpose = net::Purpose::client_only});
    return net::Tls::make({identity.value(), {office.certificate_pem}}).value();
  }

  Result<net::HttpResponse> send(const net::Tls& as, const net::HttpRequest& request) const {
    return net::fetch(config.listen, as, request);
  }

  static net::HttpRequest call(const std::string& id, size_t size = 3) {
    return {"POST", "/v1/call/" + id, {}, Bytes(size, 'x')};
  }

  const net::HttpRequest kFeed{.target = "/v1/seals/1/1/scan"};
  testing::TempDir temp;
  std::filesystem::path folder = temp.path() / "a '$b\" #é";
  std::filesystem::path log = temp.path() / "log";
  net::ReservedPorts ports = net::ReservedPorts::reserve(2 + kValidators).value();
  net::Address first{"127.0.0.1", ports.first()};
  net::Identity office = net::make_authority("office");
  Config config{.listen = first,
                .metrics_listen = first.plus(1),
                .certificate = folder / "relay.pem",
                .member_authority = folder / "members.pem",
                .charter = folder / "charter",
                .scratch = folder / "scratch",
                .threads = 2};
  std::atomic<uint32_t> unready = kValidators;
  std::array<std::unique_ptr<net::HttpServer>, kValidators> validators;
  std::optional<process::Process> relay;
};

TEST_F(RelayTest, ACallReachesItsValidatorWithNothingThatNamesTheMember) {
  ASSERT_NO_FATAL_FAILURE(start());
  net::HttpRequest request = call("2?from=bank-01");
  request.headers = {
      {"User-Agent", "bank-01"}, {"X-Forwarded-For", "bank-01"}, {"Cookie", "bank-01"}};
  EXPECT_EQ(as_text(send(member("bank-01"), request).value().body),
            "2 /v1/call/2 content-length=3 host=validator xxx");
  EXPECT_EQ(send(member("bank-01"), call("1", protocol::kMaxEnvelopeBytes)).value().status, 200);
  EXPECT_THAT(process::end_of_log(log), Not(::testing::ContainsRegex("bank-01|xxx|v1/call")));
}

TEST_F(RelayTest, RefusesStrangersAndAllButCallsAndSeals) {
  config.barred = {"stolen #1"};
  ASSERT_NO_FATAL_FAILURE(start());
  EXPECT_FALSE(send(net::Tls::make({{}, {office.certificate_pem}}).value(), call("0")));
  EXPECT_FALSE(send(member("bank-01", net::make_authority("office")), call("0")));
  EXPECT_EQ(send(member("stolen #1"), call("0")).value().status, 403);
  const net::Tls bank = member("bank-01");
  EXPECT_EQ(send(bank, call("3")).value().status, 404);
  EXPECT_EQ(send(bank, {.target = "/metrics"}).value().status, 404);
  EXPECT_EQ(send(bank, {.target = "/v1/call/0"}).value().status, 404);
  EXPECT_EQ(send(bank, call("0", protocol::kMaxEnvelopeBytes + 1)).value().status, 413);
}

TEST_F(RelayTest, LimitsEachMemberApart) {
  config.calls_per_second = 1;
  ASSERT_NO_FATAL_FAILURE(start());
  const net::Tls eager = member("bank-01");
  EXPECT_TRUE(eventually([&] { return send(eager, call("0")).value().status == 429; }));
  EXPECT_EQ(send(eager, kFeed).value().status, 200);
  EXPECT_EQ(send(member("bank-02"), call("0")).value().status, 200);
}

TEST_F(RelayTest, TheFeedComesFromWhicheverValidatorIsReady) {
  ASSERT_NO_FATAL_FAILURE(start());
  validators[0].reset();
  unready = 1;
  const net::Tls bank = member("bank-01");
  for (int count = 0; count < 10; ++count) {
    EXPECT_THAT(std::string(as_text(send(bank, kFeed).value().body)), ::testing::StartsWith("2 "));
  }
  EXPECT_EQ(send(bank, call("0")).value().status, 503);
}

TEST_F(RelayTest, PassesNothingToAServerThatTheCharterDoesNotVouchFor) {
  serve(1, net::make_authority("validator"));
  ASSERT_NO_FATAL_FAILURE(start());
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

}  // namespace
}  // namespace pledger::relay
