#include "service/client/failover.h"

#include <gtest/gtest.h>

#include <future>

#include "net/http_server.h"

namespace pledger::service {
namespace {

using namespace std::chrono_literals;

// Once the call has come, no probe is answered, as if each waited in a queue behind that call.
class CrowdedLine : public ::testing::Test {
 protected:
  static constexpr size_t kPieces = 30;
  static constexpr size_t kPieceBytes = 20'000;

  Result<net::HttpResponse> call_that_moves(size_t pieces) {
    const net::Identity authority = net::make_authority("office");
    const net::Tls identity =
        net::Tls::make({issue(authority, {.name = "wallet"}).value()}).value();
    const auto server =
        net::HttpServer::open(
            {.listen = {"127.0.0.1", 0}, .tls = identity},
            [this, pieces](const net::HttpRequest& request, const net::Responder& responder) {
              loop.post([=, this] { serve(request, responder, pieces); });
            })
            .value();
    const net::Address address{"127.0.0.1", server->port()};
    FailoverClient client(
        loop, {.wallet = address, .others = {address}},
        {.tls = net::Tls::make({.roots_pem = {authority.certificate_pem}}).value()});
    std::promise<Result<net::HttpResponse>> outcome;
    loop.call([&] {
      client.request({"POST", "/call"}, 60s, [&](Result<net::HttpResponse> answer) {
        outcome.set_value(std::move(answer));
      });
    });
    Result<net::HttpResponse> answer = outcome.get_future().get();
    loop.call([&] { held.clear(); });
    loop.stop();
    return answer;
  }

  void serve(const net::HttpRequest& request, const net::Responder& responder, size_t pieces) {
    if (request.path() == "/groupz" && held.empty()) return responder.send({});
    held.push_back(responder);
    if (request.path() == "/groupz") return;
    responder.begin_stream(200, {});
    for (size_t piece = 1; piece <= pieces; ++piece) {
      loop.after(piece * 50ms, [=] {
        responder.write(net::share(Bytes(kPieceBytes)));
        if (piece == kPieces) responder.end_stream();
      });
    }
  }

  std::vector<net::Responder> held;
  net::EventLoop loop{"failover"};
};

TEST_F(CrowdedLine, ACallThatIsMovingOutlastsLateProbes) {
  EXPECT_EQ(call_that_moves(kPieces).value().body.size(), kPieces * kPieceBytes);
}

TEST_F(CrowdedLine, ACallThatHasStoppedDoesNot) {
  EXPECT_EQ(call_that_moves(2).error().code, "connection_lost");
}

// The member falls silent once it has the call, and answers when the next member has been tried.
TEST(AStalledMember, KeepsACallThatNobodyWillSendAgain) {
  net::EventLoop loop("failover");
  const net::Identity authority = net::make_authority("office");
  const net::Tls identity = net::Tls::make({issue(authority, {.name = "wallet"}).value()}).value();
  std::vector<net::Responder> held;
  std::vector<net::Responder> spare;
  const auto stall = [&](const net::HttpRequest& request, const net::Responder& responder) {
    loop.post([&, responder, is_probe = request.path() == "/groupz"] {
      is_probe&& held.empty() ? responder.send({}) : held.push_back(responder);
    });
  };
  const auto release = [&](const net::HttpRequest&, const net::Responder& responder) {
    loop.post([&, responder] {
      spare.push_back(responder);
      if (!held.empty()) held.front().send({});
    });
  };
  auto first = net::HttpServer::open({.listen = {"127.0.0.1", 0}, .tls = identity}, stall).value();
  auto next = net::HttpServer::open({.listen = {"127.0.0.1", 0}, .tls = identity}, release).value();
  FailoverClient client(
      loop, {.wallet = {"127.0.0.1", first->port()}, .others = {{"127.0.0.1", next->port()}}},
      {.tls = net::Tls::make({.roots_pem = {authority.certificate_pem}}).value()});
  std::promise<bool> is_answered;
  loop.call([&] {
    client.request(
        {"POST", "/call"}, 60s,
        [&](const auto& answer) { is_answered.set_value(answer.has_value()); }, nullptr,
        FailoverClient::Try::only);
  });
  EXPECT_TRUE(is_answered.get_future().get());
  loop.stop();
  first.reset();
  next.reset();
}

// Each takes longer over a connection's first answer than a caller waits for one, as a far member
// does.
TEST(FarMembers, OneThatAnswersOnlyOnceTheNextIsBeingTriedGetsTheCall) {
  net::EventLoop loop("failover");
  const net::Identity authority = net::make_authority("office");
  const net::Tls identity = net::Tls::make({issue(authority, {.name = "wallet"}).value()}).value();
  std::vector<net::Responder> probes;
  std::vector<std::unique_ptr<net::HttpServer>> servers;
  const auto serve = [&](const net::HttpRequest& request, const net::Responder& responder) {
    if (request.path() != "/groupz") return responder.send({});
    loop.post([&, responder] {
      probes.push_back(responder);
      if (probes.size() == 2) probes.front().send({});
    });
  };
  while (servers.size() < 2)
    servers.push_back(
        net::HttpServer::open({.listen = {"127.0.0.1", 0}, .tls = identity}, serve).value());
  FailoverClient client(
      loop,
      {.wallet = {"127.0.0.1", servers[0]->port()}, .others = {{"127.0.0.1", servers[1]->port()}}},
      {.tls = net::Tls::make({.roots_pem = {authority.certificate_pem}}).value()});
  std::promise<bool> is_answered;
  loop.call([&] {
    client.request({"POST", "/call"}, 60s,
                   [&](const auto& answer) { is_answered.set_value(answer.has_value()); });
  });
  EXPECT_TRUE(is_answered.get_future().get());
  loop.stop();
  servers.clear();
}

}  // namespace
}  // namespace pledger::service
