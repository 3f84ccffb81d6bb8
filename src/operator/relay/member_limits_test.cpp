// One member, "mill", asks too much of a real relay. Another, "loom", must notice nothing.
#include <gmock/gmock.h>

#include <future>

#include "protocol/envelope.h"
#include "protocol/routes.h"
#include "relay/member_limits.h"
#include "relay/test_rig.h"
#include "testing/virtual_loop.h"

namespace pledger::relay {
namespace {

using testing::eventually;
using ::testing::HasSubstr;
using ::testing::Not;

constexpr unsigned kLimited = 429;
const net::HttpRequest kPoll{.target = "/v1/seals/1/1/scan"};
const net::HttpRequest kNeverEnds{.target = "/v1/seals/1/7/evidence"};
const net::HttpRequest kAllAreBusy{.target = "/v1/seals/1/8/evidence"};
const net::HttpRequest kMegabyte{.target = "/v1/seals/1/9/evidence"};

net::HttpRequest call(uint32_t validator, const std::string& body) {
  return {"POST", protocol::call_path(validator), {}, to_bytes(as_bytes(body))};
}

class MemberLimitsTest : public ::testing::Test, public TestRig {
 protected:
  MemberLimitsTest() : TestRig(2, std::bind_front(&MemberLimitsTest::answer, this)) {}

  void answer(uint32_t, const net::HttpRequest& request, const net::Responder& responder) {
    if (request.target == kNeverEnds.target) {
      responder.begin_stream(200, {});
      return loop.post([this, responder] { keep_sending(responder); });
    }
    net::HttpReply reply;
    if (request.target == kAllAreBusy.target) reply.status = protocol::kFeedBusyStatus;
    if (request.target == kMegabyte.target) reply.body = {net::share(encode(Bytes(1 << 20)))};
    if (as_text(request.body) == "bad") reply.headers = {{protocol::kFaultHeader, "1"}};
    responder.send(reply);
  }

  void keep_sending(const net::Responder& responder) {
    if (!responder.write(net::share("x"))) return;
    loop.after(std::chrono::milliseconds(100), [=, this] { keep_sending(responder); });
  }

  void begin() {
    ASSERT_TRUE(start()) << log();
    mill = connect("mill");
    loom = connect("loom");
  }

  std::unique_ptr<net::HttpClient> connect(const std::string& name) {
    return net::HttpClient::open(loop,
                                 {.server = config.listen, .tls = member(name), .http2 = true});
  }

  // The status, or 0 if there is none.
  std::future<unsigned> ask(net::HttpClient& client, const net::HttpRequest& request) {
    std::promise<unsigned> status;
    auto future = status.get_future();
    loop.call([&] {
      client.request(request, std::chrono::seconds(60),
                     [status = std::move(status)](Result<net::HttpResponse> response) mutable {
                       status.set_value(response ? response->status : 0);
                     });
    });
    return future;
  }

  bool mill_is_soon_limited_in(const net::HttpRequest& request) {
    return eventually([&] { return ask(*mill, request).get() == kLimited; });
  }

  void expect_only_mill_is_named(const std::string& offence) {
    EXPECT_EQ(ask(*loom, kPoll).get(), 200);
    EXPECT_EQ(ask(*loom, call(0, "good")).get(), 200);
    EXPECT_TRUE(eventually([&] {
      return log().find("member mill " + offence) != std::string::npos;
    })) << log();
    EXPECT_THAT(log(), Not(::testing::ContainsRegex("loom|is lost")));
  }

  void TearDown() override { validators.clear(); }

  net::EventLoop loop{"members"};
  std::unique_ptr<net::HttpClient> mill;
  std::unique_ptr<net::HttpClient> loom;
};

TEST(HostAtARelay, HasTheLimitsOfManyMembers) {
  const testing::VirtualLoop clock;
  MemberLimits limits(clock, {10, 1, {"host"}, 5});
  std::map<std::string, int> admitted;
  for (int call = 0; call < 100; ++call) {
    for (const char* name : {"host", "mill"})
      admitted[name] += limits.admits_call(name, 0, 1) ? 1 : 0;
  }
  EXPECT_EQ(admitted, (std::map<std::string, int>{{"host", 50}, {"mill", 10}}));
}

TEST(BankAtARelay, MayKeep320CoresBusyButNotFetchWithoutEnd) {
  testing::VirtualLoop clock;
  MemberLimits limits(clock, {Config{}.calls_per_second, 1});
  const size_t fetch_bytes =
      protocol::encrypt_call({}, crypto::exchange_key(crypto::random_key()), protocol::Fetch{})
          .envelope.size();
  const auto count_admitted = [&](int calls, size_t bytes) {
    int admitted = 0;
    for (; calls > 0; --calls)
      admitted += limits.admits_request("bank") && limits.admits_call("bank", 0, bytes) ? 1 : 0;
    return admitted;
  };
  for (int second = 0; second < 30; ++second) {
    ASSERT_EQ(count_admitted(350, 4000) + count_admitted(350, fetch_bytes), 700);
    clock.run_for(std::chrono::seconds(1));
  }
  EXPECT_LT(count_admitted(1000, fetch_bytes), 500);
}

TEST_F(MemberLimitsTest, AMemberThatHoldsFeedRepliesOpenGetsOnlyAFew) {
  begin();
  std::vector<std::future<unsigned>> held;
  while (held.size() < 80) held.push_back(ask(*mill, kNeverEnds));
  EXPECT_EQ(held.back().get(), kLimited);
  expect_only_mill_is_named("is limited: too many feed requests at once");
}

TEST_F(MemberLimitsTest, AMemberThatNeverReadsItsRepliesGetsOnlyAFew) {
  begin();
  ASSERT_EQ(ask(*mill, kPoll).get(), 200);
  net::EventLoop deaf_loop("deaf");
  const auto deaf = net::HttpClient::open(
      deaf_loop, {.server = config.listen, .tls = member("mill"), .http2 = true});
  std::promise<void> may_read;
  deaf_loop.call([&] {
    deaf->request(kPoll, std::chrono::seconds(60), [&](const auto&) {
      for (int count = 0; count < 60; ++count)
        deaf->request(kMegabyte, std::chrono::seconds(60), [](const auto&) {});
      deaf_loop.post([&] { may_read.get_future().wait(); });
    });
  });
  expect_only_mill_is_named("is limited: too many feed requests at once");
  EXPECT_EQ(ask(*loom, kMegabyte).get(), 200);
  // A few fit into the kernel's buffers, and count as read.
  std::future<unsigned> last;
  for (int count = 0; count < 20; ++count) last = ask(*mill, {.target = "/v1/seals/99/1/scan"});
  EXPECT_EQ(last.get(), kLimited);
  may_read.set_value();
}

TEST_F(MemberLimitsTest, ValidatorsThatAreBusyWithReadersAreNotTakenForFailed) {
  begin();
  // The relay asks them again and again before it gives up.
  std::future<unsigned> busy = ask(*mill, kAllAreBusy);
  do {
    EXPECT_EQ(ask(*loom, call(0, "good")).get(), 200);
    EXPECT_EQ(ask(*loom, kPoll).get(), 200);
  } while (busy.wait_for(std::chrono::milliseconds(500)) != std::future_status::ready);
  EXPECT_EQ(busy.get(), 503);
  EXPECT_EQ(ask(*loom, kPoll).get(), 200);
  EXPECT_THAT(log(), Not(HasSubstr("is lost")));
}

TEST_F(MemberLimitsTest, AMemberGetsOnlySoManyBytesOfTheFeed) {
  config.feed_mib_per_second = 1;
  begin();
  EXPECT_TRUE(mill_is_soon_limited_in(kMegabyte));
  expect_only_mill_is_named("is limited: too many bytes");
}

TEST_F(MemberLimitsTest, LargeCallsAreCountedApart) {
  begin();
  EXPECT_TRUE(mill_is_soon_limited_in(call(0, std::string(20'000, 'x'))));
  EXPECT_EQ(ask(*mill, call(0, "good")).get(), 200);
  expect_only_mill_is_named("is limited: too many large calls");
}

TEST_F(MemberLimitsTest, InvalidCallsNameAMemberAndShutItOutOfThatValidatorAlone) {
  begin();
  EXPECT_EQ(ask(*mill, call(0, "bad")).get(), 200);
  expect_only_mill_is_named("sent an invalid call");
  EXPECT_TRUE(mill_is_soon_limited_in(call(0, "bad")));
  EXPECT_EQ(ask(*loom, call(0, "good")).get(), 200);
  EXPECT_EQ(ask(*mill, call(1, "good")).get(), 200);
}

TEST_F(MemberLimitsTest, AMemberThatIgnoresRefusalsLosesItsConnectionsAndFillsNoLog) {
  config.calls_per_second = 10;
  begin();
  EXPECT_TRUE(eventually([&] {
    std::future<unsigned> last;
    for (int count = 0; count < 400; ++count) last = ask(*mill, {.target = "/livez"});
    return last.get() == 0;
  }));
  EXPECT_EQ(ask(*connect("mill"), kPoll).get(), 0);
  expect_only_mill_is_named("is cut off");
  EXPECT_LT(std::ranges::count(log(), '\n'), 10);
}

TEST_F(MemberLimitsTest, AnAddressThatWastesHandshakesIsTurnedAwayAndOpenConnectionsStay) {
  begin();
  EXPECT_EQ(ask(*loom, kPoll).get(), 200);
  EXPECT_TRUE(eventually([&] {
    for (int count = 0; count < 300; ++count) {
      std::promise<void> connected;
      net::Socket socket(loop);
      loop.call(
          [&] { socket.connect(config.listen, [&](const Result<>&) { connected.set_value(); }); });
      connected.get_future().wait();
      loop.call([&] { socket.close(); });
    }
    return ask(*connect("mill"), kPoll).get() == 0;
  }));
  EXPECT_EQ(ask(*loom, kPoll).get(), 200);
}

}  // namespace
}  // namespace pledger::relay
