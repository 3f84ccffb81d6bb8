#include "wallet/link/https_transport.h"

#include <gtest/gtest.h>

#include <future>

#include "net/http_server.h"
#include "net/ports.h"
#include "relay/test_validators.h"

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;

TEST(HttpsTransport, WithoutRelaysAnUnknownJoinerMayGiveUpdatesAndAnswerPingsButNothingElse) {
  const auto ports = net::ReservedPorts::reserve(1).value();
  const net::Address address{"127.0.0.1", ports.first()};
  const net::Identity joiner = net::issue(net::make_authority("joiner"), {.name = "v"}).value();
  const auto server =
      net::HttpServer::open(
          {.listen = address, .tls = net::Tls::make({joiner}).value()},
          [](const net::HttpRequest&, const net::Responder& responder) { responder.send({200}); })
          .value();
  const net::Tls founders =
      net::Tls::make({.roots_pem = {net::make_authority("founder").certificate_pem}}).value();

  net::EventLoop loop("test");
  const auto transport = open_https_transport(
      loop, std::make_shared<Endpoints>(Endpoints{.validators = {address}, .tls = founders}));
  std::promise<int> updates;
  std::promise<int> ping;
  std::promise<int> seals;
  auto ping_status = ping.get_future();
  auto updates_status = updates.get_future();
  auto seals_status = seals.get_future();
  loop.post([&] {
    transport->get_updates(0, 0, 30s, [&](const Response& got) { updates.set_value(got.status); });
    transport->ping(0, 30s, [&](const Response& got) { ping.set_value(got.status); });
    transport->get(0, {1}, 30s, nullptr, [&](const Response& got) { seals.set_value(got.status); });
  });
  EXPECT_EQ(updates_status.get(), Response::kOk);
  EXPECT_EQ(ping_status.get(), Response::kOk);
  EXPECT_EQ(seals_status.get(), Response::kNone);
  loop.stop();
}

// Founders on disks from before the change then refuse it.
TEST(HttpsTransport, WithoutRelaysItsCallsAndReadsOfSealsSayHowManyUpdatesItHasSeen) {
  const auto ports = net::ReservedPorts::reserve(1).value();
  const net::Address address{"127.0.0.1", ports.first()};
  const net::Identity authority = net::make_authority("founder");
  const net::Identity founder = net::issue(authority, {.name = "v"}).value();
  const auto refuse_if_it_knows = [](const net::HttpRequest& request,
                                     const net::Responder& responder) {
    const bool knows = net::find_header(request.headers, protocol::kUpdatesHeader) == "1";
    responder.send({knows ? 503U : 200U});
  };
  const auto server =
      net::HttpServer::open({.listen = address, .tls = net::Tls::make({founder}).value()},
                            refuse_if_it_knows)
          .value();
  const net::Tls tls =
      net::Tls::make({.roots_pem = {authority.certificate_pem}, .any_host = true}).value();

  net::EventLoop loop("test");
  const auto transport = open_https_transport(
      loop, std::make_shared<Endpoints>(Endpoints{.validators = {address}, .tls = tls}));
  transport->follow(relay::TestValidators(3).with_the_last_leaving());
  std::promise<int> call;
  std::promise<int> seals;
  auto call_status = call.get_future();
  auto seals_status = seals.get_future();
  loop.post([&] {
    transport->post(0, 0, {1}, 30s, [&](const Response& got) { call.set_value(got.status); });
    transport->get(0, {1}, 30s, nullptr, [&](const Response& got) { seals.set_value(got.status); });
  });
  EXPECT_EQ(call_status.get(), 503);
  EXPECT_EQ(seals_status.get(), 503);
  loop.stop();
}

// Its list has one address. Of the voters that it learns of, `live` is the only one that answers.
class OneLiveValidator : public ::testing::Test {
 protected:
  ~OneLiveValidator() override { loop.stop(); }

  // Whether any of many tries, one after another, is answered.
  bool gets_an_answer(const std::function<void(Callback<Response>)>& ask) {
    for (int tries = 0; tries < 200; ++tries) {
      const auto status = std::make_shared<std::promise<int>>();
      auto answer = status->get_future();
      loop.post([&ask, status] {
        ask([status](const Response& got) { status->set_value(got.status); });
      });
      if (answer.get() == Response::kOk) return true;
    }
    return false;
  }

  net::ReservedPorts ports = net::ReservedPorts::reserve(2).value();
  net::Address dead{"127.0.0.1", ports.first()};
  net::Address live{"127.0.0.1", static_cast<uint16_t>(ports.first() + 1)};
  net::Identity authority = net::make_authority("operator");
  std::unique_ptr<net::HttpServer> server =
      net::HttpServer::open(
          {.listen = live,
           .tls = net::Tls::make({net::issue(authority, {.name = "v"}).value()}).value()},
          [](const net::HttpRequest&, const net::Responder& responder) { responder.send({200}); })
          .value();
  net::Tls tls =
      net::Tls::make({.roots_pem = {authority.certificate_pem}, .any_host = true}).value();
  net::EventLoop loop{"test"};
  std::unique_ptr<Transport> transport;
};

TEST_F(OneLiveValidator, UpdatesComeFromAListedAddressThatIsNoKnownVoters) {
  transport = open_https_transport(loop, std::make_shared<Endpoints>(Endpoints{
                                             .validators = {dead, dead, dead, live}, .tls = tls}));
  transport->follow(relay::TestValidators(3).with_the_last_leaving());
  EXPECT_TRUE(gets_an_answer(
      [&](Callback<Response> done) { transport->get_updates(3, 1, 30s, std::move(done)); }));
}

TEST_F(OneLiveValidator, SealsAndUpdatesComeFromAVoterBeyondTheLengthOfTheList) {
  transport = open_https_transport(
      loop, std::make_shared<Endpoints>(Endpoints{.validators = {dead}, .tls = tls}));
  transport->follow(relay::TestValidators(1).with_a_joiner_at(live, authority.certificate_pem));
  EXPECT_TRUE(gets_an_answer(
      [&](Callback<Response> done) { transport->get_updates(0, 1, 30s, std::move(done)); }));
  EXPECT_TRUE(gets_an_answer(
      [&](Callback<Response> done) { transport->get(0, {1}, 30s, nullptr, std::move(done)); }));
}

}  // namespace
}  // namespace pledger::wallet
