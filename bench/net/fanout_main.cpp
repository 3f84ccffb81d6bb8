// The CPU that one relay process spends on a crowd that follows the feed. The relay is a program of
// any release. It fails unless every reader gets every byte.
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <fstream>

#include "../meters.h"
#include "base/files.h"
#include "base/percentile.h"
#include "base/temp_dir.h"
#include "net/http_client.h"
#include "net/ports.h"
#include "process/process.h"
#include "stand_in_feed.h"
#include "testing/eventually.h"

namespace pledger::net_bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSealGap = 250ms;
constexpr uint32_t kSealsPerSecond = 1s / kSealGap;

struct Options {
  std::filesystem::path program;
  uint32_t readers = 3040;
  uint32_t polls = 2;
  uint32_t scan_bytes = 100'000;
  uint32_t seconds = 10;
  uint32_t warm_up_seconds = 6;
  uint32_t relay_threads = 4;
  uint32_t loops = 8;
};

// The seals whose delivery is measured.
struct Window {
  ledger::SealNumber first = 0;
  ledger::SealNumber last = 0;
};

struct Tally {
  std::atomic<size_t> replies = 0;   // Right ones, of any seal.
  std::atomic<size_t> counted = 0;   // Right ones, of the window.
  std::atomic<size_t> wrong = 0;     // With status 200 and other bytes.
  std::atomic<size_t> repeated = 0;  // Polls for the window that failed or were refused.
};

// Some of the readers, on one loop.
class Crowd {
 public:
  Crowd(const StandInFeed& feed, uint32_t polls, Window window, Tally& tally)
      : feed_(feed), polls_(polls), window_(window), tally_(tally) {}
  ~Crowd() { loop_.stop(); }

  void join(const net::Address& relay, const net::Tls& tls, Duration delay) {
    net::HttpClient& client = *clients_.emplace_back(
        net::HttpClient::open(loop_, {.server = relay, .tls = tls, .http2 = true}));
    loop_.after(delay, [this, &client] {
      const ledger::SealNumber next = std::min(feed_.last() + 1, window_.first);
      for (auto seal = next; seal < next + polls_; ++seal) poll(client, seal);
    });
  }

  const std::vector<Duration>& stop_and_give_lags() {
    loop_.stop();
    return lags_;
  }

 private:
  void poll(net::HttpClient& client, ledger::SealNumber seal) {
    if (seal > window_.last) return;
    client.request({.target = protocol::feed_path({seal})}, 30s,
                   std::bind_front(&Crowd::on_response, this, std::ref(client), seal));
  }

  void on_response(net::HttpClient& client, ledger::SealNumber seal,
                   const Result<net::HttpResponse>& response) {
    const bool is_counted = seal >= window_.first;
    if (response && response->status == 204) return poll(client, seal);
    if (!response || response->status != 200) {
      if (is_counted) ++tally_.repeated;
      return loop_.after(kSealGap, [this, &client, seal] { poll(client, seal); });
    }
    if (seal > feed_.last() || response->body != feed_.published(seal).body) {
      ++tally_.wrong;
      return;
    }
    ++tally_.replies;
    if (is_counted) {
      lags_.push_back(loop_.now() - feed_.published(seal).at);
      ++tally_.counted;
    }
    poll(client, seal + polls_);
  }

  const StandInFeed& feed_;
  const uint32_t polls_;
  const Window window_;
  Tally& tally_;
  std::vector<Duration> lags_;
  net::EventLoop loop_{"crowd"};
  std::vector<std::unique_ptr<net::HttpClient>> clients_;
};

// With its children's.
double cpu_seconds_of(int process) {
  clockid_t clock{};
  PLEDGER_CHECK(clock_getcpuclockid(process, &clock) == 0);
  double seconds = seconds_of(clock);
  for (const auto& thread :
       std::filesystem::directory_iterator(fmt::format("/proc/{}/task", process))) {
    std::ifstream children(thread.path() / "children");
    for (int child = 0; children >> child;) seconds += cpu_seconds_of(child);
  }
  return seconds;
}

// It sets only what every release knows.
Result<process::Process> start_relay(const Options& options, const StandInFeed& feed,
                                     const net::Identity& office, const net::Address& listen,
                                     const std::filesystem::path& folder) {
  std::vector<std::string> validators;
  for (const net::Address& address : feed.addresses()) validators.push_back(to_string(address));
  const std::string settings = fmt::format(
      "listen = '{}'\nmetrics_listen = '{}'\ncertificate = 'relay.pem'\n"
      "member_authority = 'members.pem'\ncharter = 'charter'\nvalidators = {}\nthreads = {}\n",
      to_string(listen), to_string(listen.plus(1)), validators, options.relay_threads);
  PLEDGER_TRY(write_file(folder / "relay.toml", as_bytes(settings)));
  PLEDGER_TRY(write_file(folder / "charter", ledger::encode_charter(feed.charter())));
  PLEDGER_TRY(write_file(folder / "members.pem", as_bytes(office.certificate_pem)));
  PLEDGER_TRY(net::write_identity(folder / "relay.pem", net::issue(office, {"relay"}).value()));
  return process::Process::spawn(
      {absolute(options.program), "relay", "run", "--config", folder / "relay.toml"},
      folder / "log", process::Tie::dies_with_us);
}

Result<> run(const Options& options) {
  const TempDir folder;
  StandInFeed feed(3, options.scan_bytes);
  feed.close_seal();
  const net::Identity office = net::make_authority("office");
  const auto members = net::ClientIssuer::make(office).value();
  const auto ports = net::ReservedPorts::reserve(2).value();
  const net::Address listen{"127.0.0.1", ports.first()};
  const auto relay = start_relay(options, feed, office, listen, folder.path());
  PLEDGER_TRY(relay);
  const bool is_ready = testing::eventually([&, tls = members->issue("office").value()] {
    const auto response = net::fetch(listen, tls, {.target = "/readyz"});
    return !relay->is_alive() || (response && response->status == 200);
  });
  if (!is_ready || !relay->is_alive())
    return fail("not_ready", process::end_of_log(folder.path() / "log"));

  const ledger::SealNumber first = 2 + options.warm_up_seconds * kSealsPerSecond;
  const Window window{first, first + options.seconds * kSealsPerSecond - 1};
  Tally tally;
  std::deque<Crowd> crowds;
  while (crowds.size() < options.loops) crowds.emplace_back(feed, options.polls, window, tally);
  // They join in the first two thirds of the warm-up.
  const Duration joining = Duration(options.warm_up_seconds * 2s) / 3;
  for (uint32_t reader = 0; reader < options.readers; ++reader) {
    crowds[reader % crowds.size()].join(listen, members->issue(std::to_string(reader)).value(),
                                        joining * reader / options.readers);
  }

  auto due = std::chrono::steady_clock::now();
  const auto seal_through = [&](ledger::SealNumber last) {
    for (; feed.last() < last; std::this_thread::sleep_until(due += kSealGap)) feed.close_seal();
  };
  seal_through(window.first - 1);
  fmt::print(stderr, "measuring process {}\n", relay->id());
  const double cpu_before = cpu_seconds_of(relay->id());
  const size_t replies_before = tally.replies;
  const Stopwatch watch;
  seal_through(window.last);
  const double cpu_s = cpu_seconds_of(relay->id()) - cpu_before;
  const double own_cores = watch.cpu_seconds() / watch.seconds();
  const size_t replies = tally.replies - replies_before;

  const size_t wanted = size_t{options.readers} * options.seconds * kSealsPerSecond;
  testing::eventually([&] { return tally.counted + tally.wrong >= wanted; }, 20s);
  std::vector<Duration> lags;
  for (Crowd& crowd : crowds)
    std::ranges::copy(crowd.stop_and_give_lags(), std::back_inserter(lags));
  relay->kill();
  if (lags.size() != wanted || tally.wrong > 0) {
    return fail("incomplete", fmt::format("{} of {} files came, and {} were wrong", lags.size(),
                                          wanted, tally.wrong.load()));
  }
  std::ranges::sort(lags);
  // A relay that falls behind must not look cheap, so its CPU is scaled to the whole demand.
  fmt::print(
      "relay {:.2f} cores, {:.0f} us a reply, {:.0f}% sent in time; lag p50 {:.0f} ms, p99 {:.0f} "
      "ms; {} polls repeated; readers and validators {:.2f} cores\n",
      cpu_s / options.seconds * wanted / replies, 1e6 * cpu_s / replies, 100.0 * replies / wanted,
      percentile(lags, 0.5) / 1.0ms, percentile(lags, 0.99) / 1.0ms, tally.repeated.load(),
      own_cores);
  return {};
}

}  // namespace
}  // namespace pledger::net_bench

int main(int argc, char** argv) {
  pledger::net_bench::Options options;
  CLI::App app("The cost of a relay's feed");
  app.option_defaults()->always_capture_default();
  app.add_option("--program", options.program, "The pledger that runs the relay")->required();
  app.add_option("--readers", options.readers)->check(CLI::PositiveNumber);
  app.add_option("--polls", options.polls, "That each has out. A wallet of 0.2 has 1")
      ->check(CLI::Range(1, 8));
  app.add_option("--scan-bytes", options.scan_bytes);
  app.add_option("--seconds", options.seconds)->check(CLI::Range(1, 600));
  app.add_option("--warm-up-seconds", options.warm_up_seconds)->check(CLI::Range(1, 60));
  app.add_option("--relay-threads", options.relay_threads);
  app.add_option("--loops", options.loops, "Threads for the readers")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  const pledger::Result<> result = pledger::net_bench::run(options);
  if (!result) fmt::print(stderr, "{}\n", result.error().message);
  return result ? 0 : 1;
}
