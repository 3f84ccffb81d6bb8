// One member of a test cluster on this machine does all that it can, through the relays, to slow
// the others. bench/flood/run plays a workload beside it.
#include <arpa/inet.h>
#include <fmt/format.h>
#include <poll.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <random>
#include <thread>

#include "base/descriptor.h"
#include "costly_calls.h"
#include "net/detail/tls_session.h"
#include "net/http_client.h"

namespace pledger::flood {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr const char* kLoopback = "127.0.0.1";

struct Options {
  std::filesystem::path folder;
  std::string member = "flooder";
  unsigned seconds = 30;
  unsigned rate = 500;
  bool spares_itself = false;
};

// Sends a steady mix of requests to one relay, whatever comes back.
class Caller {
 public:
  Caller(const net::Address& relay, const net::Tls& tls, const std::vector<Kind>& kinds,
         unsigned rate)
      : kinds_(kinds),
        statuses_(kinds.size()),
        rate_(rate),
        client_(net::HttpClient::open(loop_, {.server = relay, .tls = tls, .http2 = true})) {
    std::vector<double> shares;
    shares.reserve(kinds.size());
    for (const Kind& kind : kinds) shares.push_back(kind.share);
    choice_ = {shares.begin(), shares.end()};
    loop_.post([this] { send_due(); });
  }

  void stop_and_report() {
    loop_.stop();
    for (size_t kind = 0; kind < kinds_.size(); ++kind) {
      fmt::print("  {:26}", kinds_[kind].name);
      for (const auto& [status, count] : statuses_[kind]) fmt::print("  {}: {}", status, count);
      fmt::print("\n");
    }
  }

 private:
  void send_due() {
    for (const int64_t due = rate_ * (Clock::now() - began_) / 1s; sent_ < due; ++sent_) {
      const size_t kind = choice_(random_);
      const auto& requests = kinds_[kind].requests;
      client_->request(requests[random_() % requests.size()], 10s,
                       [this, kind](const Result<net::HttpResponse>& response) {
                         ++statuses_[kind][response ? response->status : 0];
                       });
    }
    loop_.after(2ms, [this] { send_due(); });
  }

  const std::vector<Kind>& kinds_;
  std::vector<std::map<unsigned, size_t>> statuses_;
  const int64_t rate_;
  int64_t sent_ = 0;
  const Clock::time_point began_ = Clock::now();
  std::mt19937 random_{1};
  std::discrete_distribution<size_t> choice_;
  net::EventLoop loop_{"flood"};
  std::unique_ptr<net::HttpClient> client_;
};

// Asks for long replies, and then stops its loop for a while, so that none is read.
void leave_replies_unread(const net::Address& relay, const net::Tls& tls, const Kind& ranges,
                          Clock::time_point end) {
  constexpr size_t kReplies = 128;
  net::EventLoop loop("unread");
  while (Clock::now() < end) {
    const auto client = net::HttpClient::open(loop, {.server = relay, .tls = tls, .http2 = true});
    loop.call([&] {
      for (size_t count = 0; count < kReplies; ++count) {
        client->request(ranges.requests[count % ranges.requests.size()], 1min, [](const auto&) {});
      }
    });
    std::this_thread::sleep_for(20ms);
    loop.call([&] { std::this_thread::sleep_until(std::min(Clock::now() + 4s, end)); });
    std::this_thread::sleep_until(std::min(Clock::now() + 4s, end));  // Its other reads get a turn.
  }
}

// Sends one recorded first message of a handshake again and again, from an address of its own.
void waste_handshakes(const net::Address& relay, const net::Tls& tls, Clock::time_point end) {
  net::TlsSession session(tls);
  session.begin_as_client("");
  Bytes hello;
  PLEDGER_CHECK(session.encrypt({}, hello));
  const sockaddr_in own{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK + 1)}};
  const sockaddr_in to{AF_INET, htons(relay.port), {htonl(INADDR_LOOPBACK)}, {}};
  const linger reset_at_close{1, 0};
  while (Clock::now() < end) {
    const Descriptor socket(::socket(AF_INET, SOCK_STREAM, 0));
    ::setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &reset_at_close, sizeof reset_at_close);
    if (::bind(socket.get(), reinterpret_cast<const sockaddr*>(&own), sizeof own) == 0 &&
        ::connect(socket.get(), reinterpret_cast<const sockaddr*>(&to), sizeof to) == 0 &&
        ::send(socket.get(), hello.data(), hello.size(), MSG_NOSIGNAL) > 0) {
      pollfd answered{socket.get(), POLLIN, 0};
      ::poll(&answered, 1, 100);
    }
    std::this_thread::sleep_for(200us);
  }
}

Result<> flood(const Options& options) {
  const auto layout = cluster::Layout::open(options.folder);
  PLEDGER_TRY(layout);
  const auto& relays = layout->addresses().relays;
  const auto is_local = [](const net::Address& relay) { return relay.host == kLoopback; };
  if (!layout->charter().test || relays.empty() || !std::ranges::all_of(relays, is_local)) {
    return fail("not_local", "it floods only a test cluster whose relays are on this machine");
  }
  const auto tls = layout->member_tls(options.member);
  PLEDGER_TRY(tls);
  auto kinds = make_costly_calls(*layout, *tls);
  PLEDGER_TRY(kinds);
  if (options.spares_itself)
    std::erase_if(*kinds, [](const Kind& kind) { return kind.is_invalid; });

  const Clock::time_point end = Clock::now() + std::chrono::seconds(options.seconds);
  std::deque<Caller> callers;
  std::vector<std::jthread> threads;
  for (const net::Address& relay : relays) {
    callers.emplace_back(relay, *tls, *kinds, options.rate);
    threads.emplace_back(leave_replies_unread, relay, *tls, kinds->back(), end);
    threads.emplace_back(waste_handshakes, relay, *tls, end);
  }
  std::this_thread::sleep_until(end);
  fmt::print("statuses at each relay (0 is none)\n");
  for (Caller& caller : callers) caller.stop_and_report();
  return {};
}

}  // namespace
}  // namespace pledger::flood

int main(int argc, char** argv) {
  pledger::flood::Options options;
  CLI::App app("Floods a local test cluster as one member, once it has begun to commit");
  app.add_option("--dir", options.folder, "The cluster's folder")->required();
  app.add_option("--member", options.member, "The name in its certificate");
  app.add_option("--seconds", options.seconds);
  app.add_option("--rate", options.rate, "Requests a second to each relay");
  app.add_flag("--no-invalid-calls", options.spares_itself,
               "Those soon shut it out, so it gets more through without them");
  CLI11_PARSE(app, argc, argv);
  const auto outcome = pledger::flood::flood(options);
  if (!outcome) fmt::print(stderr, "{}\n", outcome.error().message);
  return outcome ? 0 : 1;
}
