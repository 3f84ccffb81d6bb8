#include "net/line.h"

#include <gtest/gtest.h>

#include <latch>

#include "net/http_client.h"
#include "net/http_server.h"

namespace pledger::net {
namespace {

TEST(Line, ItsConnectionsShareItsRateAndStayCountedOnceClosed) {
  constexpr size_t kBodyBytes = 500'000;
  const Identity authority = make_authority("office");
  const Tls tls = Tls::make({issue(authority, {.name = "server", .hosts = {"127.0.0.1"}}).value(),
                             {authority.certificate_pem}})
                      .value();
  const auto answer = [&](const HttpRequest&, const Responder& responder) {
    responder.send({.body = {share(Bytes(kBodyBytes))}});
  };
  const auto server = HttpServer::open({.listen = {"127.0.0.1", 0}, .tls = tls}, answer).value();

  EventLoop loop("line");
  const auto line = std::make_shared<Line>(40);
  const Instant began = loop.now();
  std::latch answered(2);
  std::array<std::unique_ptr<HttpClient>, 2> clients;
  for (auto& client : clients) {
    client = HttpClient::open(
        loop, {.server = {"127.0.0.1", server->port()}, .tls = tls, .http2 = true, .line = line});
    loop.call([&] {
      client->request({.target = "/"}, std::chrono::minutes(1), [&](const auto& response) {
        EXPECT_TRUE(response);
        answered.count_down();
      });
    });
  }
  answered.wait();
  EXPECT_GT(loop.now() - began, std::chrono::milliseconds(190));
  clients = {};
  loop.stop();
  EXPECT_GT(line->carried().received_bytes, 2 * kBodyBytes);
  EXPECT_LT(line->carried().received_bytes, 2.2 * kBodyBytes);
  EXPECT_GT(line->carried().sent_bytes, 1000U);
  EXPECT_LT(line->carried().sent_bytes, kBodyBytes / 5);
}

}  // namespace
}  // namespace pledger::net
