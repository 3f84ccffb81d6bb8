// The CPU that one relay process spends on a crowd that follows the feed. The relay is a program of
// any release. It fails unless every reader gets every byte.
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>

#include "../meters.h"
#include "base/percentile.h"
#include "base/temp_dir.h"
#include "ledger/packed_scan.h"
#include "net/http_client.h"
#include "relay_process.h"
#include "testing/eventually.h"

namespace pledger::net_bench {
namespace {

using namespace std::chrono_literals;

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
  uint32_t validators = 3;
  bool summaries = false;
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
  Crowd(const StandInFeed& feed, const Options& options, Window window, Tally& tally)
      : feed_(feed),
        polls_(options.polls),
        reads_summaries_(options.summaries),
        window_(window),
        tally_(tally) {}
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
    client.request({.target = protocol::feed_path({.first = seal,
                                                   .with_certificate = reads_summaries_,
                                                   .is_summary = reads_summaries_})},
                   30s, std::bind_front(&Crowd::on_response, this, std::ref(client), seal));
  }

  void on_response(net::HttpClient& client, ledger::SealNumber seal,
                   const Result<net::HttpResponse>& response) {
    const bool is_counted = seal >= window_.first;
    if (response && response->status == 204) return poll(client, seal);
    if (!response || response->status != 200) {
      if (is_counted) ++tally_.repeated;
      return loop_.after(kSealGap, [this, &client, seal] { poll(client, seal); });
    }
    if (seal > feed_.last() ||
        response->body !=
            feed_.published(seal).*(reads_summaries_ ? &Published::summary : &Published::scan)) {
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
  const bool reads_summaries_;
  const Window window_;
  Tally& tally_;
  std::vector<Duration> lags_;
  net::EventLoop loop_{"crowd"};
  std::vector<std::unique_ptr<net::HttpClient>> clients_;
};

Result<> run(const Options& options) {
  const TempDir folder;
  StandInFeed feed(options.validators, options.scan_bytes / ledger::PackedRows::kRowBytes,
                   options.summaries ? ledger::kCurrentFormat : ledger::Format::v2);
  feed.close_seal();
  const net::Identity office = net::make_authority("office");
  const auto members = net::ClientIssuer::make(office).value();
  const auto relay =
      RelayProcess::start(options.program, options.relay_threads, feed, office, folder.path());
  PLEDGER_TRY(relay);

  const ledger::SealNumber first = 2 + options.warm_up_seconds * kSealsPerSecond;
  const Window window{first, first + options.seconds * kSealsPerSecond - 1};
  Tally tally;
  std::deque<Crowd> crowds;
  while (crowds.size() < options.loops) crowds.emplace_back(feed, options, window, tally);
  // They join in the first two thirds of the warm-up.
  const Duration joining = Duration(options.warm_up_seconds * 2s) / 3;
  for (uint32_t reader = 0; reader < options.readers; ++reader) {
    crowds[reader % crowds.size()].join(relay->address,
                                        members->issue(std::to_string(reader)).value(),
                                        joining * reader / options.readers);
  }

  auto due = std::chrono::steady_clock::now();
  const auto seal_through = [&](ledger::SealNumber last) {
    for (; feed.last() < last; std::this_thread::sleep_until(due += kSealGap)) feed.close_seal();
  };
  seal_through(window.first - 1);
  fmt::print(stderr, "measuring process {}\n", relay->process.id());
  const double cpu_before = relay->cpu_seconds();
  const size_t replies_before = tally.replies;
  const Stopwatch watch;
  seal_through(window.last);
  const double cpu_s = relay->cpu_seconds() - cpu_before;
  const double own_cores = watch.cpu_seconds() / watch.seconds();
  const size_t replies = tally.replies - replies_before;

  const size_t wanted = size_t{options.readers} * options.seconds * kSealsPerSecond;
  testing::eventually([&] { return tally.counted + tally.wrong >= wanted; }, 20s);
  std::vector<Duration> lags;
  for (Crowd& crowd : crowds)
    std::ranges::copy(crowd.stop_and_give_lags(), std::back_inserter(lags));
  relay->process.kill();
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
  app.add_flag("--summaries", options.summaries, "They read the summaries of such seals");
  app.add_option("--validators", options.validators, "All sign")->check(CLI::Range(1, 255));
  app.add_option("--seconds", options.seconds)->check(CLI::Range(1, 600));
  app.add_option("--warm-up-seconds", options.warm_up_seconds)->check(CLI::Range(1, 60));
  app.add_option("--relay-threads", options.relay_threads);
  app.add_option("--loops", options.loops, "Threads for the readers")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  const pledger::Result<> result = pledger::net_bench::run(options);
  if (!result) fmt::print(stderr, "{}\n", result.error().message);
  return result ? 0 : 1;
}
