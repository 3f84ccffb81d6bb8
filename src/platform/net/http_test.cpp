#include <gmock/gmock.h>

#include <future>
#include <random>

#include "net/detail/channel.h"
#include "net/http_client.h"
#include "net/http_server.h"
#include "net/ports.h"
#include "testing/eventually.h"

namespace pledger::net {
namespace {

using namespace std::chrono_literals;
using ::testing::ContainsRegex;
using testing::eventually;
using ::testing::HasSubstr;

// Sends any bytes at all, and collects what comes back.
class RawClient final : public Channel {
 public:
  RawClient(EventLoop& loop, const Tls& tls) : Channel(loop, tls, {4096, 0}) {}
  std::string received;

 private:
  void on_established() override {}
  size_t on_data(ByteView bytes) override {
    received += as_text(bytes);
    return bytes.size();
  }
  void on_closed(const Error&) override {}
};

class HttpTest : public ::testing::Test {
 protected:
  // /hold waits for the test to answer, /drop is dropped, and all else is echoed.
  void serve() {
    server =
        HttpServer::open(options, [this](HttpRequest request, const Responder& responder) {
          ++requests;
          if (request.path() == "/drop") return;
          if (request.path() == "/hold") return loop.post([=, this] { held.push_back(responder); });
          responder.send({200,
                          {{"X-Client", request.client_name}, {"X-Echo", request.query()["echo"]}},
                          {share(request.target), share(std::move(request.body))}});
        }).value();
  }

  std::future<Result<HttpResponse>> begin(HttpClient& client, const HttpRequest& request,
                                          Duration timeout = 60s) {
    std::promise<Result<HttpResponse>> promise;
    auto outcome = promise.get_future();
    loop.call([&] {
      client.request(request, timeout, [promise = std::move(promise)](auto response) mutable {
        promise.set_value(std::move(response));
      });
    });
    return outcome;
  }

  std::vector<Responder> await_held(size_t count) {
    std::vector<Responder> taken;
    EXPECT_TRUE(eventually([&] {
      loop.call([&] {
        if (held.size() == count) taken.swap(held);
      });
      return !taken.empty();
    }));
    return taken;
  }

  // All that the server sends until it closes the connection.
  std::string send_raw(const std::string& bytes) {
    const auto client = std::make_shared<RawClient>(loop, trust);
    loop.call([&] {
      client->connect(address, address.host);
      client->send(bytes);
    });
    bool closed = false;
    EXPECT_TRUE(eventually([&] {
      loop.call([&] { closed = client->is_closed(); });
      return closed;
    }));
    return client->received;
  }

  static HttpRequest post(size_t size) { return {"POST", "/", {}, Bytes(size, 'x')}; }

  ReservedPorts ports = ReservedPorts::reserve(1).value();
  Address address{"127.0.0.1", ports.first()};
  Identity authority = make_authority("office");
  Identity identity = issue(authority, {.name = "server"}).value();
  Tls trust = Tls::make({.roots_pem = {authority.certificate_pem}}).value();
  HttpServerOptions options{.listen = address, .tls = Tls::make({identity}).value(), .threads = 2};
  std::atomic<int> requests = 0;
  std::vector<Responder> held;
  EventLoop loop{"client"};
  std::unique_ptr<HttpServer> server;
};

TEST_F(HttpTest, AnUrgentClientIsServedOnItsOwnLoop) {
  options.urgent_loops = {std::make_shared<EventLoop>("urgent")};
  options.handshake_threads = 1;
  std::thread::id urgent_thread;
  options.urgent_loops.front()->call([&] { urgent_thread = std::this_thread::get_id(); });
  server = HttpServer::open(options, [&](const HttpRequest& request, const Responder& responder) {
             const bool is_apart = std::this_thread::get_id() == urgent_thread;
             responder.send({is_apart ? 201U : 200U, {}, {share(request.body)}});
           }).value();
  for (const bool is_urgent : {true, false, true}) {
    const auto client = HttpClient::open(
        loop, {.server = address, .tls = trust, .http2 = true, .is_urgent = is_urgent});
    const HttpResponse response = begin(*client, post(50'000)).get().value();
    EXPECT_EQ(response.status, is_urgent ? 201 : 200);
    EXPECT_EQ(response.body, post(50'000).body);
  }
  server.reset();
}

TEST_F(HttpTest, ACancelledRequestEndsAtBothEndsAndKeepsItsConnection) {
  serve();
  const auto client = HttpClient::open(loop, {.server = address, .tls = trust, .http2 = true});
  const auto control = std::make_shared<RequestControl>();
  std::promise<bool> was_answered;
  loop.call([&] {
    client->request(
        {.target = "/hold"}, 60s,
        [&](const Result<HttpResponse>& response) { was_answered.set_value(response.has_value()); },
        control);
  });
  const Responder responder = await_held(1).at(0);
  auto other = begin(*client, {.target = "/hold"});
  const Responder others_responder = await_held(1).at(0);
  loop.call([&] { control->cancel(); });
  EXPECT_FALSE(was_answered.get_future().get());
  EXPECT_TRUE(eventually([&] { return !responder.is_open(); }));
  others_responder.send({});
  EXPECT_TRUE(other.get());
}

class EitherVersion : public HttpTest, public ::testing::WithParamInterface<bool> {
 protected:
  std::unique_ptr<HttpClient> open(HttpClientOptions client_options) {
    client_options.http2 = GetParam();
    return HttpClient::open(loop, std::move(client_options));
  }
  Result<HttpResponse> fetch_once(const HttpRequest& request) {
    return begin(*open({address, trust}), request).get();
  }
};

INSTANTIATE_TEST_SUITE_P(Http, EitherVersion, ::testing::Bool(),
                         [](const auto& info) { return info.param ? "Two" : "One"; });

TEST_F(HttpTest, Http2CarriesEverythingOnOneConnectionThatOutlivesATimeout) {
  options.max_connections = 1;
  serve();
  const auto client =
      HttpClient::open(loop, {.server = address, .tls = trust, .max_waiting = 301, .http2 = true});
  ASSERT_TRUE(begin(*client, post(1)).get());
  std::vector<std::future<Result<HttpResponse>>> answers(300);
  for (auto& answer : answers) answer = begin(*client, {.target = "/hold"});
  const std::vector<Responder> patient = await_held(300);
  auto abandoned = begin(*client, {.target = "/hold"}, 1s);
  EXPECT_EQ(begin(*client, post(1)).get().error().code, "busy");
  const Responder late = await_held(1).at(0);
  EXPECT_EQ(abandoned.get().error().code, "timeout");
  EXPECT_TRUE(eventually([&] { return !late.is_open(); }));
  for (const Responder& responder : patient) responder.send({204});
  for (auto& answer : answers) EXPECT_EQ(answer.get().value().status, 204);
}

TEST_P(EitherVersion, ManyRequestsShareAFewConnectionsAndEachGetsItsOwnAnswer) {
  options.max_connections = 6;  // One address gets half.
  serve();
  const auto client = open({address, trust, 3});
  std::vector<std::future<Result<HttpResponse>>> answers(100);
  for (size_t index = 0; index < 100; ++index) {
    answers[index] = begin(*client, post(index * 9973));
  }
  for (size_t index = 0; index < 100; ++index) {
    EXPECT_TRUE(as_text(answers[index].get().value().body) == "/" + std::string(index * 9973, 'x'));
  }
}

TEST_P(EitherVersion, HoldsManyRequestsAndAnswersThemFromAnotherThread) {
  serve();
  const auto client = open({address, trust, 200});
  std::vector<std::future<Result<HttpResponse>>> answers(200);
  for (auto& answer : answers) answer = begin(*client, {.target = "/hold"});
  const SharedBytes body = share(Bytes(50'000, 7));
  for (const Responder& responder : await_held(200)) responder.send({200, {}, {body}});
  for (auto& answer : answers) EXPECT_TRUE(answer.get().value().body == *body);
}

// The sizes fall on both sides of a frame's and of one write's, and the last overfills the socket.
TEST_P(EitherVersion, RepliesOfManyPiecesArriveWholeWhileTheyShareAThreadsBuffers) {
  options.threads = 1;
  serve();
  std::mt19937 random(1);
  std::vector<std::unique_ptr<HttpClient>> clients;
  std::vector<std::future<Result<HttpResponse>>> answers;
  std::vector<Responder> responders;
  while (clients.size() < 3) {
    answers.push_back(begin(*clients.emplace_back(open({address, trust})), {.target = "/hold"}));
    responders.push_back(await_held(1).at(0));
  }
  std::vector<Bytes> expected(clients.size());
  std::vector<HttpReply> replies(clients.size());
  for (size_t index = 0; index < clients.size(); ++index) {
    for (const size_t size : {0, 1, 16'383, 0, 16'384, 16'385, 262'145, 6'000'000, 0}) {
      Bytes piece(size);
      std::ranges::generate(piece, std::ref(random));
      expected[index].insert(expected[index].end(), piece.begin(), piece.end());
      replies[index].body.push_back(share(std::move(piece)));
    }
  }
  // No client reads until all three replies are on their way.
  loop.call([&] {
    for (size_t index = 0; index < clients.size(); ++index) responders[index].send(replies[index]);
  });
  for (size_t index = 0; index < clients.size(); ++index)
    EXPECT_TRUE(answers[index].get().value().body == expected[index]);
}

TEST_P(EitherVersion, AStreamEndsWithItsResponder) {
  serve();
  const auto client = open({address, trust});
  auto answer = begin(*client, {.target = "/hold"});
  for (const Responder& stream : await_held(1)) {
    stream.begin_stream(200, {});
    EXPECT_TRUE(stream.write(share("one ")) && stream.write(share("")) &&
                stream.write(share("two")));
  }
  EXPECT_EQ(as_text(answer.get().value().body), "one two");
  EXPECT_EQ(begin(*client, {.target = "/drop"}).get().value().status, 500);
}

TEST_P(EitherVersion, AStreamThatNobodyReadsIsCutOff) {
  serve();
  const auto client = open({address, trust});
  begin(*client, {.target = "/hold"});
  const Responder stream = await_held(1).at(0);
  loop.stop();
  stream.begin_stream(200, {});
  EXPECT_TRUE(eventually([&] { return !stream.write(share(Bytes(1 << 20))); }));
}

TEST_P(EitherVersion, AChunkIsHeldUntilTheClientHasRoomForIt) {
  serve();
  const auto client = open({address, trust});
  auto answer = begin(*client, {.target = "/hold"});
  size_t written = 0;
  for (const Responder& stream : await_held(1)) {
    stream.begin_stream(200, {});
    // Far more than the backlog, which a writer that waits never reaches.
    for (; written < 32 << 20; written += 1 << 20) {
      SharedBytes chunk = share(Bytes(1 << 20));
      const std::weak_ptr<const Bytes> held = chunk;
      ASSERT_TRUE(stream.write(std::move(chunk)));
      ASSERT_TRUE(eventually([&] { return held.expired(); }));
    }
  }
  EXPECT_EQ(answer.get().value().body.size(), written);
}

TEST_P(EitherVersion, AStreamThatIsCutOffIsNoAnswer) {
  serve();
  const auto client = open({address, trust});
  auto answer = begin(*client, {.target = "/hold"});
  for (const Responder& stream : await_held(1)) {
    stream.begin_stream(200, {});
    stream.write(share("half"));
    stream.cut_off();
  }
  EXPECT_FALSE(answer.get());
}

TEST_F(HttpTest, ATimeoutMakesRoomInAFullPoolAndTheServerNotices) {
  serve();
  const auto client = HttpClient::open(
      loop, {.server = address, .tls = trust, .max_connections = 1, .max_waiting = 1});
  ASSERT_TRUE(begin(*client, post(1)).get());
  auto abandoned = begin(*client, {.target = "/hold"}, 1s);
  auto queued = begin(*client, post(1));
  EXPECT_EQ(begin(*client, post(1)).get().error().code, "busy");
  const Responder responder = await_held(1).at(0);
  EXPECT_EQ(abandoned.get().error().code, "timeout");
  EXPECT_EQ(queued.get().value().status, 200);
  EXPECT_TRUE(eventually([&] { return !responder.is_open(); }));
}

TEST_P(EitherVersion, ALateReplyGoesToNobodyAndItsConnectionIsUsedAgain) {
  options.max_connections = 1;
  serve();
  const auto client = open({address, trust});
  ASSERT_TRUE(begin(*client, post(1)).get());
  EXPECT_EQ(begin(*client, {.target = "/hold"}, 100ms).get().error().code, "timeout");
  const Responder late = await_held(1).at(0);
  late.send(make_reply(200, "text/plain", "late"));
  Result<HttpResponse> next;
  EXPECT_TRUE(
      eventually([&] { return (next = begin(*client, post(2)).get()) && next->status == 200; }));
  EXPECT_EQ(as_text(next.value().body), "/xx");
}

TEST_P(EitherVersion, OnlyARepeatableRequestIsSentAgainAfterItsPooledConnectionDies) {
  for (const bool idempotent : {false, true}) {
    serve();
    const auto client = open({.server = address, .tls = trust, .posts_are_idempotent = idempotent});
    ASSERT_TRUE(begin(*client, post(1)).get());
    std::future<Result<HttpResponse>> answer;
    loop.call([&] {  // So the client cannot notice the restart first.
      server.reset();
      serve();
      answer = begin(*client, post(1));
    });
    const Result<HttpResponse> outcome = answer.get();
    EXPECT_EQ(outcome ? "answered" : outcome.error().code,
              idempotent ? "answered" : "connection_lost");
    server.reset();
  }
  EXPECT_EQ(fetch_once(post(1)).error().code, "unreachable");
}

TEST_P(EitherVersion, AResponderMayOutliveTheServer) {
  serve();
  const auto client = open({address, trust});
  auto answer = begin(*client, {.target = "/hold"});
  const Responder responder = await_held(1).at(0);
  server.reset();
  EXPECT_FALSE(responder.is_open());
  responder.send({});
  EXPECT_EQ(answer.get().error().code, "connection_lost");
}

TEST_P(EitherVersion, RefusesWhatIsPastALimitWithoutRunningTheHandler) {
  options.body_limit = [](const HttpRequest& head) { return head.path() == "/" ? SIZE_MAX : 10; };
  options.max_incoming_bytes = 1'000'000;  // One address gets half.
  serve();
  EXPECT_EQ(fetch_once(post(20 << 20)).value().status, 413);
  EXPECT_EQ(fetch_once({"POST", "/small", {}, Bytes(11)}).value().status, 413);
  EXPECT_EQ(fetch_once(post(600'000)).value().status, 503);
  EXPECT_EQ(fetch_once({.target = "/" + std::string(20'000, 'a')}).value().status, 431);
  EXPECT_EQ(fetch_once({"GET", "/", Headers(1500, {"A", "bcdefghijk"})}).value().status, 431);
  EXPECT_THAT(send_raw("POST /small HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
                       "6\r\nabcdef\r\n6\r\nabcdef\r\n0\r\n\r\n"),
              HasSubstr(" 413 "));
  EXPECT_THAT(send_raw("hello\r\n\r\n"), HasSubstr("bad_http"));
  EXPECT_EQ(requests, 0);
  EXPECT_EQ(fetch_once(post(400'000)).value().status, 200);
}

TEST_P(EitherVersion, AScreenRefusesARequestBeforeItsBodyComes) {
  options.screen = [](const HttpRequest& head) -> std::optional<HttpReply> {
    if (find_header(head.headers, "Authorization")) return std::nullopt;
    return error_reply(401, "who", "say who you are");
  };
  serve();
  EXPECT_THAT(send_raw("POST / HTTP/1.1\r\nContent-Length: 1000\r\n\r\n"), HasSubstr(" 401 "));
  EXPECT_EQ(fetch_once({.target = "/"}).value().status, 401);
  EXPECT_EQ(fetch_once(post(400'000)).value().status, 401);
  EXPECT_EQ(requests, 0);
  EXPECT_EQ(fetch_once({"POST", "/", {{"Authorization", "me"}}, Bytes(9)}).value().status, 200);
}

TEST_P(EitherVersion, SilentConnectionsGiveWayEvenToTheirOwnAddress) {
  options.max_connections = 8;
  serve();
  const auto early = open({address, trust});
  ASSERT_TRUE(begin(*early, post(1)).get());
  std::vector<std::shared_ptr<RawClient>> silent;
  while (silent.size() < 20) {
    const auto& client = silent.emplace_back(std::make_shared<RawClient>(loop, trust));
    loop.call([&] { client->connect(address, address.host); });
    bool settled = false;
    ASSERT_TRUE(eventually([&] {
      loop.call([&] { settled = client->is_established() || client->is_closed(); });
      return settled;
    }));
  }
  EXPECT_EQ(fetch_once(post(1)).value().status, 200);
  EXPECT_EQ(begin(*early, post(1)).get().value().status, 200);
  loop.call([&] { std::ranges::for_each(silent, &RawClient::close); });
}

TEST_P(EitherVersion, SaysWhenItIsFull) {
  options.max_connections = 1;
  serve();
  const auto client = open({address, trust});
  ASSERT_TRUE(begin(*client, post(1)).get());
  EXPECT_THAT(std::string(as_text(fetch_once(post(1)).value().body)),
              HasSubstr("too_many_connections"));
}

TEST_F(HttpTest, ClosesAConnectionThatNeverFinishesItsRequest) {
  options.idle_limit = 200ms;
  serve();
  EXPECT_EQ(send_raw("GET / HTTP/1.1\r\n"), "");
}

TEST_F(HttpTest, AnUploadMayOutlastTheIdleLimitUntilItStops) {
  options.idle_limit = 2s;
  serve();
  constexpr size_t kPieces = 12;
  const std::string piece(10'000, 'x');
  const std::string head = "POST / HTTP/1.1\r\nConnection: close\r\nContent-Length: 120000\r\n\r\n";
  const auto client = std::make_shared<RawClient>(loop, trust);
  loop.call([&] {
    client->connect(address, address.host);
    client->send(head);
    for (size_t count = 0; count < kPieces; ++count)
      loop.after(count * 400ms, [=] { client->send(piece); });
  });
  EXPECT_THAT(send_raw(head + piece), HasSubstr("upload_too_slow"));
  bool is_closed = false;
  ASSERT_TRUE(eventually([&] {
    loop.call([&] { is_closed = client->is_closed(); });
    return is_closed;
  }));
  EXPECT_THAT(client->received.substr(0, 20), HasSubstr(" 200 "));
}

TEST_P(EitherVersion, ANameWithAFinalDotMatchesItsCertificate) {
  serve();
  const auto client = open({{"localhost.", address.port}, trust});
  EXPECT_EQ(begin(*client, post(1)).get().value().status, 200);
}

TEST_F(HttpTest, ARequestThatNeverFinishesEndsNoOtherOnItsHttp2Connection) {
  options.idle_limit = 200ms;
  serve();
  const auto client = std::make_shared<RawClient>(loop, trust);
  using namespace std::string_literals;
  loop.call([&] {
    client->offer_http2(false);
    client->connect(address, address.host);
    client->send("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0"s);
    client->send("\0\0\14\1\5\0\0\0\1\x82\x87\4\5/hold\1\1x"s);  // A whole GET, as stream 1.
    client->send("\0\0\6\1\4\0\0\0\3\x83\x87\x84\1\1x"s);        // Only the head of a POST.
  });
  const auto receives = [&](const std::string& text) {
    bool has_come = false;
    return eventually([&] {
      loop.call([&] { has_come = client->received.find(text) != std::string::npos; });
      return has_come;
    });
  };
  const Responder patient = await_held(1).at(0);
  ASSERT_TRUE(receives("\0\0\4\3\0\0\0\0\3"s));  // The reset of stream 3.
  patient.send(make_reply(200, "text/plain", "still here"));
  EXPECT_TRUE(receives("still here"));
  loop.call([&] { client->close(); });
}

TEST_F(HttpTest, AnswersPipelinedRequestsInOrderAndLetsNoTextAddAHeader) {
  serve();
  const std::string replies = send_raw(
      "HEAD /first HTTP/1.1\r\n\r\nGET /second?echo=a%0D%0AEvil:+b HTTP/1.1\r\n\r\n"
      "GET /third HTTP/1.1\r\nConnection: close\r\n\r\n");
  EXPECT_THAT(replies, ContainsRegex("200 OK.*200 OK.*X-Echo: a  Evil: b.*/second.*/third$"));
  EXPECT_THAT(replies, ::testing::Not(HasSubstr("/first")));
}

TEST_F(HttpTest, AClientTrustsOnlyItsRootsAndTheRightHost) {
  options.tls =
      Tls::make({issue(authority, {.name = "server", .hosts = {"localhost"}}).value()}).value();
  serve();
  const Address by_name{"localhost", address.port};
  EXPECT_TRUE(fetch(by_name, trust, post(1)));
  EXPECT_THAT(fetch(address, trust, post(1)).error().message, HasSubstr("mismatch"));
  EXPECT_FALSE(fetch(by_name, Tls::make({}).value(), post(1)));
  EXPECT_FALSE(
      fetch(by_name, Tls::make({{}, {make_authority("office").certificate_pem}}).value(), post(1)));
  EXPECT_EQ(requests, 1);
}

TEST_F(HttpTest, AMemberCannotPoseAsAServer) {
  options.tls =
      Tls::make({issue(authority, {.name = "member", .purpose = Purpose::client_only}).value()})
          .value();
  serve();
  EXPECT_THAT(fetch(address, trust, post(1)).error().message, HasSubstr("purpose"));
}

TEST_F(HttpTest, AClientThatAdmitsAnExpiredCertificateStillChecksItsIssuer) {
  const Leaf expired{.name = "validator", .lifetime = std::chrono::days(-1)};
  options.tls = Tls::make({issue(authority, expired).value()}).value();
  serve();
  const auto fetch_trusting = [&](const Identity& root) {
    const TlsOptions lenient{.roots_pem = {root.certificate_pem}, .admits_expired = true};
    return fetch(address, Tls::make(lenient).value(), post(1));
  };
  EXPECT_FALSE(fetch(address, trust, post(1)));
  EXPECT_FALSE(fetch_trusting(make_authority("stranger")));
  EXPECT_TRUE(fetch_trusting(authority));
}

TEST_F(HttpTest, AServerWithRootsAdmitsOnlyTheirClientsAndKnowsThemByName) {
  options.tls = Tls::make({identity, {authority.certificate_pem}}).value();
  serve();
  const auto fetch_as = [&](const Identity& client) {
    return fetch(address, Tls::make({client, {authority.certificate_pem}}).value(), post(1));
  };
  const Identity expired =
      issue(authority, {.name = "bank-01", .lifetime = std::chrono::days(-1)}).value();
  EXPECT_FALSE(fetch(address, trust, post(1)));
  EXPECT_FALSE(fetch_as(issue(make_authority("office"), {.name = "bank-01"}).value()));
  EXPECT_FALSE(fetch_as(expired));
  EXPECT_EQ(requests, 0);
  const auto response = fetch_as(renew(authority, expired).value());
  EXPECT_EQ(find_header(response.value().headers, "x-client"), "bank-01");
}

}  // namespace
}  // namespace pledger::net
