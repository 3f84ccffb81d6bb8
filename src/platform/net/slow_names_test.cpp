// Connections by host name while the resolver hangs, is slow or fails.
#include <dlfcn.h>
#include <gtest/gtest.h>
#include <netdb.h>
#include <netinet/tcp.h>

#include <deque>

#include "net/detail/socket.h"
#include "testing/eventually.h"

namespace {

// A lookup of a name under this zone waits while the zone is silent. Names under the next do not.
constexpr std::string_view kEast = ".east.test";
constexpr std::string_view kWest = ".west.test";
constexpr std::string_view kTwoAddresses = "two.test";
std::atomic<bool> is_east_silent = false;
std::atomic<bool> is_east_failing = false;
std::atomic<const char*> east_address = "127.0.0.1";
std::atomic<int> east_answers = 0;

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): libc's names are reserved.
extern "C" int getaddrinfo(const char* host, const char* port, const addrinfo* hints,
                           addrinfo** found) {
  static const auto kUsual =
      reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  const std::string_view name = host == nullptr ? "" : host;
  if (name == kTwoAddresses) {
    const int status = kUsual("127.0.0.3", port, hints, found);
    return status != 0 ? status : kUsual("127.0.0.1", port, hints, &(*found)->ai_next);
  }
  if (name.ends_with(".localhost") || name.ends_with(".localhost.")) return EAI_NONAME;
  if (name.ends_with(kWest)) return kUsual("127.0.0.1", port, hints, found);
  if (!name.ends_with(kEast)) return kUsual(host, port, hints, found);
  while (is_east_silent) std::this_thread::sleep_for(std::chrono::milliseconds(5));
  const int status = is_east_failing ? EAI_AGAIN : kUsual(east_address, port, hints, found);
  ++east_answers;
  return status;
}

namespace pledger::net {
namespace {

class SlowNames : public ::testing::Test {
 protected:
  struct Dial {
    explicit Dial(EventLoop& loop) : socket(loop) {}
    Socket socket;
    std::atomic<bool> has_ended = false;
    std::atomic<bool> is_connected = false;
  };

  SlowNames() {
    loop.call([&] {
      listener.emplace(Listener::open(loop, {"127.0.0.1", 0}, [](Descriptor) {}).value());
    });
  }
  ~SlowNames() override {
    is_east_silent = is_east_failing = false;
    east_address = "127.0.0.1";
    loop.call([&] { listener.reset(); });
    loop.stop();
  }

  Dial& dial(const std::string& host) {
    Dial& made = dials.emplace_back(loop);
    loop.call([&] {
      made.socket.connect({host, listener->port()}, [&made](const Result<>& result) {
        made.is_connected = result.has_value();
        made.has_ended = true;
      });
    });
    return made;
  }
  static bool connects(Dial& one) {
    return testing::eventually([&] { return one.has_ended.load(); }, std::chrono::seconds(20)) &&
           one.is_connected;
  }

  EventLoop loop{"names"};
  std::optional<Listener> listener;
  std::deque<Dial> dials;
};

TEST_F(SlowNames, ANameThatIsNotAnsweredHoldsUpNoOther) {
  is_east_silent = true;
  const Dial& lost = dial("a.east.test");
  EXPECT_TRUE(connects(dial("a.west.test")));
  EXPECT_FALSE(lost.has_ended);
}

TEST_F(SlowNames, AnAnswerThatCameTooLateServesTheNextTry) {
  is_east_silent = true;
  const int answers = east_answers;
  Dial& impatient = dial("b.east.test");
  loop.call([&] { impatient.socket.close(); });
  is_east_silent = false;
  EXPECT_FALSE(connects(impatient));
  ASSERT_TRUE(testing::eventually([&] { return east_answers > answers; }));
  is_east_silent = true;
  EXPECT_TRUE(connects(dial("b.east.test")));
}

TEST_F(SlowNames, TheLastAddressOutlastsAFailureOfTheResolver) {
  is_east_failing = true;
  EXPECT_FALSE(connects(dial("c.east.test")));
  is_east_failing = false;
  EXPECT_TRUE(connects(dial("c.east.test")));
  is_east_failing = true;
  EXPECT_TRUE(connects(dial("c.east.test")));
}

TEST_F(SlowNames, AnAddressThatNeverAnswersDoesNotHideTheNext) {
  // With its queue full, this listener drops every further attempt to connect.
  const sockaddr_in first{AF_INET, htons(listener->port()), {htonl(INADDR_LOOPBACK + 2)}};
  const auto* place = reinterpret_cast<const sockaddr*>(&first);
  const Descriptor silent(::socket(AF_INET, SOCK_STREAM, 0));
  const Descriptor filler(::socket(AF_INET, SOCK_STREAM, 0));
  ASSERT_EQ(::bind(silent.get(), place, sizeof first), 0);
  ASSERT_EQ(::listen(silent.get(), 0), 0);
  ASSERT_EQ(::connect(filler.get(), place, sizeof first), 0);

  EXPECT_TRUE(connects(dial(std::string(kTwoAddresses))));
}

TEST_F(SlowNames, EveryNameUnderLocalhostIsThisMachine) {
  EXPECT_TRUE(connects(dial("mill.localhost")));
  EXPECT_TRUE(connects(dial("mill.localhost.")));
}

TEST_F(SlowNames, AConnectionGivesUpOnAVanishedPeerWithinTwoMinutes) {
  Dial& made = dial("a.west.test");
  ASSERT_TRUE(connects(made));
  std::optional<Descriptor> descriptor;
  loop.call([&] { descriptor.emplace(made.socket.release()); });
  unsigned limit_ms = 0;
  socklen_t size = sizeof limit_ms;
  ASSERT_EQ(::getsockopt(descriptor->get(), IPPROTO_TCP, TCP_USER_TIMEOUT, &limit_ms, &size), 0);
  EXPECT_GE(limit_ms, 90'000) << "a wallet waits this long for a reader that has paused";
  EXPECT_LE(limit_ms, 120'000);
}

TEST_F(SlowNames, ANameThatMovesIsFollowed) {
  east_address = "127.0.0.2";  // Nothing listens there.
  EXPECT_FALSE(connects(dial("d.east.test")));
  east_address = "127.0.0.1";
  EXPECT_TRUE(testing::eventually([&] { return connects(dial("d.east.test")); }));
}

}  // namespace
}  // namespace pledger::net
