#include "group/server/forwarder.h"

#include <gmock/gmock.h>

#include "service/api/recent_calls.h"
#include "testing/virtual_loop.h"

namespace pledger::group {
namespace {

using namespace std::chrono_literals;

struct Clerk {
  std::optional<net::HttpReply> reply;
  bool is_waiting = true;

  std::string error() const {
    return nlohmann::json::parse(*reply.value().body.at(0))["error"]["code"];
  }
};

class ClerkChannel final : public service::Channel {
 public:
  explicit ClerkChannel(Clerk& clerk) : clerk_(clerk) {}
  void send(net::HttpReply reply) override { clerk_.reply = std::move(reply); }
  void begin_stream(net::Headers) override {}
  void write(net::SharedBytes) override {}
  void end_stream(bool) override {}
  bool is_open() const override { return clerk_.is_waiting; }

 private:
  Clerk& clerk_;
};

class ForwarderTest : public ::testing::Test {
 protected:
  struct Try {
    NodeId to = 0;
    CallId id = 0;
    std::string call_header;
    Bytes body;
    bool is_in_doubt = false;
  };

  void post(bool may_repeat, net::Headers headers = {}) {
    forwarder.take({.method = "POST", .target = "/", .headers = std::move(headers), .body = {1, 2}},
                   may_repeat, std::make_unique<ClerkChannel>(clerk));
  }

  void elect(std::optional<Leader> elected) {
    leader = elected;
    forwarder.on_new_leader();
    loop.run_for(100ms);
  }

  void on_sent(NodeId to, const Parcel& parcel) {
    const auto* request = std::get_if<Request>(&parcel.head);
    if (request == nullptr) return;
    const net::Headers headers = from_wire(request->headers);
    tries.push_back(
        {to, parcel.call, std::string(net::find_header(headers, service::kCallHeader).value_or("")),
         *parcel.body.at(0), net::find_header(headers, service::kInDoubtHeader).has_value()});
  }

  testing::VirtualLoop loop;
  std::optional<Leader> leader = Leader{1, 1};
  bool expects_leader = true;
  Clerk clerk;
  std::vector<Try> tries;
  Forwarder forwarder{loop, [this] { return leader; }, [this] { return expects_leader; },
                      [this](NodeId to, const Parcel& parcel) { on_sent(to, parcel); }};
};

TEST_F(ForwarderTest, ACallThatMayBeRepeatedOutlastsEachWayOfLosingItsLeader) {
  post(true);
  elect(std::nullopt);
  elect(Leader{2, 2});
  forwarder.receive(2, {tries.back().id, Ended{}});
  elect(Leader{1, 3});
  forwarder.connection_closed(1);
  elect(Leader{0, 4});
  ASSERT_FALSE(clerk.reply);

  ASSERT_EQ(tries.size(), 4);
  EXPECT_NE(tries[0].call_header, "");
  for (const Try& each : tries) {
    EXPECT_EQ(each.call_header, tries[0].call_header);
    EXPECT_EQ(each.body, (Bytes{1, 2}));
    EXPECT_EQ(each.is_in_doubt, each.id != tries[0].id);
  }
  forwarder.receive(0, {tries.back().id, Reply{200, {}}});
  EXPECT_EQ(clerk.reply.value().status, 200);
}

TEST_F(ForwarderTest, ACallThatMayHaveTakenEffectIsNeverRefused) {
  order::Term term = 1;
  for (const uint16_t status : {401, 409}) {
    post(true);
    elect(Leader{1, ++term});
    forwarder.receive(1, {tries.back().id, Reply{status, {}}});
    ASSERT_EQ(clerk.reply.value().status, 500);
    EXPECT_EQ(clerk.error(), "no_answer");
  }
}

TEST_F(ForwarderTest, ACallThatMayHaveTakenEffectWaitsForTheNextLeaderToCatchUpButNotForEver) {
  const auto put_off_for = [&](Duration span) {
    for (const Instant end = loop.now() + span; loop.now() < end; loop.run_for(300ms)) {
      forwarder.receive(1, {tries.back().id, Reply{503, {}}});
    }
  };
  post(true);
  elect(Leader{1, 2});
  put_off_for(10s);
  ASSERT_FALSE(clerk.reply);
  EXPECT_EQ(tries.back().call_header, tries.front().call_header);
  forwarder.receive(1, {tries.back().id, Reply{200, {}}});
  EXPECT_EQ(clerk.reply.value().status, 200);

  post(true);
  elect(Leader{1, 3});
  put_off_for(25s);
  EXPECT_EQ(clerk.error(), "no_answer");
}

TEST_F(ForwarderTest, ARefusalStandsIfNoEarlierTryCanHaveTakenEffect) {
  post(true);
  forwarder.receive(1, {tries.back().id, NotTaken{}});
  elect(Leader{2, 2});
  forwarder.receive(2, {tries.back().id, Reply{409, {}}});
  EXPECT_EQ(clerk.reply.value().status, 409);

  forwarder.take({.method = "GET", .target = "/v1/requests"}, true,
                 std::make_unique<ClerkChannel>(clerk));
  elect(Leader{1, 3});
  forwarder.receive(1, {tries.back().id, Reply{404, {}}});
  EXPECT_EQ(clerk.reply.value().status, 404);
}

TEST_F(ForwarderTest, ACallThatAResignedLeaderDidNotTakeWaitsForTheNextButNotForEver) {
  const auto decline_all_for = [&](Duration span) {
    for (const Instant end = loop.now() + span; loop.now() < end; loop.run_for(10ms)) {
      forwarder.receive(leader->member, {tries.back().id, NotTaken{}});
    }
  };
  post(false);
  decline_all_for(1s);
  ASSERT_FALSE(clerk.reply);
  elect(Leader{2, 2});
  ASSERT_EQ(tries.back().to, 2);
  decline_all_for(6s);
  EXPECT_EQ(clerk.error(), "no_leader");
}

TEST_F(ForwarderTest, NoTwoCallsShareAHeaderWhateverTheirClientsSend) {
  post(true, {{"pledger-call", "mine"}});
  post(true, {{"pledger-call", "mine"}});
  EXPECT_NE(tries.at(0).call_header, tries.at(1).call_header);
}

TEST_F(ForwarderTest, ThePageStillLoadsIfTheLeaderIsLostOnTheWay) {
  forwarder.take({.method = "GET", .target = "/?from=mail"}, true,
                 std::make_unique<ClerkChannel>(clerk));
  expects_leader = false;
  elect(std::nullopt);
  EXPECT_EQ(clerk.reply.value().status, 200);
}

TEST_F(ForwarderTest, AnyOtherCallIsSentOnce) {
  post(false);
  elect(Leader{2, 2});
  EXPECT_EQ(tries.size(), 1);
  EXPECT_EQ(clerk.error(), "no_answer");
}

TEST_F(ForwarderTest, ACallWhoseClientHasGoneIsNotRepeated) {
  post(true);
  clerk.is_waiting = false;
  elect(Leader{2, 2});
  EXPECT_EQ(tries.size(), 1);
}

TEST_F(ForwarderTest, WithNoNewLeaderTheClerkLearnsWhetherTheCallMayHaveTakenEffect) {
  post(true);
  expects_leader = false;
  elect(std::nullopt);
  EXPECT_EQ(clerk.error(), "no_answer");
  post(true);
  EXPECT_EQ(clerk.error(), "no_leader");
}

struct Client {
  net::Headers headers;
  std::vector<net::SharedBytes> unread;
  bool is_whole = false;
};

class ToClient final : public service::Channel {
 public:
  explicit ToClient(Client& client) : client_(client) {}

  void send(net::HttpReply /*reply*/) override { FAIL(); }
  void begin_stream(net::Headers headers) override { client_.headers = std::move(headers); }
  void write(net::SharedBytes chunk) override { client_.unread.push_back(std::move(chunk)); }
  void end_stream(bool is_whole) override { client_.is_whole = is_whole; }
  bool is_open() const override { return true; }

 private:
  Client& client_;
};

class ForwardedStream : public ::testing::Test {
 protected:
  static constexpr NodeId kLeader = 1;

  void begin() {
    forwarder.take({}, true, std::make_unique<ToClient>(client));
    from_leader(StreamBegins{});
    for (const char* text : {"one", "two"}) from_leader(StreamData{}, {net::share(text)});
  }
  void from_leader(Head head, std::vector<net::SharedBytes> body = {}) {
    forwarder.receive(kLeader, {sent.front().call, std::move(head), std::move(body)});
  }
  size_t reported_taken() {
    loop.run_for(1s);
    return std::ranges::count_if(
        sent, [](const Parcel& each) { return std::holds_alternative<Taken>(each.head); });
  }

  testing::VirtualLoop loop;
  Client client;
  std::vector<Parcel> sent;
  Forwarder forwarder{loop, [] { return Leader{kLeader, 1}; }, [] { return true; },
                      [this](NodeId, Parcel parcel) { sent.push_back(std::move(parcel)); }};
};

TEST_F(ForwardedStream, TheLeaderHearsOfEachChunkOnceTheClientHasTakenIt) {
  begin();
  EXPECT_EQ(reported_taken(), 0);
  client.unread.erase(client.unread.begin());
  EXPECT_EQ(reported_taken(), 1);
  from_leader(Reply{});
  EXPECT_TRUE(client.is_whole);
}

TEST_F(ForwardedStream, ItBreaksOffIfTheLeaderFalls) {
  begin();
  from_leader(Ended{});
  EXPECT_FALSE(client.is_whole);
}

}  // namespace
}  // namespace pledger::group
