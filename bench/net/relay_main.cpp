// What calls cost relays, and how they fare while a crowd reconnects or some relays fall silent.
// The relays are programs of any release. It fails unless every transaction gets its right answer.
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <fstream>
#include <ranges>

#include "base/files.h"
#include "base/percentile.h"
#include "base/temp_dir.h"
#include "callers.h"
#include "relay_process.h"
#include "testing/eventually.h"

namespace pledger::net_bench {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr uint32_t kSocketsInProcess = 18'000;
constexpr std::chrono::seconds kLongestJoin = 120s;

struct Options {
  fs::path program;
  uint32_t validators = 60;
  uint32_t relays = 1;
  uint32_t feed_relays = 0;
  uint32_t relay_threads = 2;
  uint32_t members = 1000;
  uint32_t rate = 2000;
  double zipf = 0.7;
  uint32_t slots = 0;
  uint32_t rows = 2000;
  uint32_t seconds = 10;
  uint32_t warm_up_seconds = 5;
  uint32_t crowd = 0;
  uint32_t silent = 0;
  bool killed = false;
  uint32_t loops = 2;
  bool old_format = false;

  // For a process that plays some of the crowd.
  fs::path folder;
  std::vector<uint16_t> ports;

  ledger::Format format() const { return old_format ? ledger::Format::v2 : ledger::kCurrentFormat; }
};

// Keeps this thread, and whatever it starts from now on, to these shares of the machine.
void keep_to_cores(double from, double to) {
  static const unsigned kCores = std::thread::hardware_concurrency();
  cpu_set_t cores{};
  for (auto core = std::lround(from * kCores); core < std::lround(to * kCores); ++core)
    CPU_SET(core, &cores);
  PLEDGER_CHECK(sched_setaffinity(0, sizeof cores, &cores) == 0);
}

// By all processes, so bench/relays gives a crowd a network of its own.
uint64_t connections_dialled() {
  std::ifstream counts("/proc/net/snmp");
  std::string word;
  for (int lines = 0; lines < 2 && counts >> word;) lines += word == "Tcp:" ? 1 : 0;
  uint64_t active_opens = 0;
  PLEDGER_CHECK(counts >> word >> word >> word >> word >> active_opens);
  return active_opens;
}

class Members {
 public:
  explicit Members(const Options& options) : options_(options) {
    const auto charter = read_file(options.folder / "charter").and_then(ledger::decode_charter);
    const auto office =
        net::read_identity(options.folder / "office.pem").and_then(net::ClientIssuer::make);
    while (all_.size() < options.loops)
      all_.emplace_back(charter.value(), options.format(), all_.size());
    wallet::Endpoints endpoints;
    for (const uint16_t port : options.ports) {
      (endpoints.relays.size() < options.relays ? endpoints.relays : endpoints.feed_relays)
          .push_back({"127.0.0.1", port});
    }
    const auto share_of = [&](uint32_t member) { return std::pow(1 + member, -options.zipf); };
    double shares = 0;
    for (uint32_t member = 0; member < options.members; ++member) shares += share_of(member);
    for (uint32_t member = 0; member < options.members; ++member) {
      endpoints.tls = office.value()->issue(fmt::format("{}-{}", getpid(), member)).value();
      all_[member % all_.size()].add(endpoints, options.rate * share_of(member) / shares);
    }
  }

  Result<> join(Duration within, bool reads_feed) {
    for (Callers& some : all_) some.join(within, reads_feed);
    if (testing::eventually([&] { return tally().joined == options_.members; }, kLongestJoin))
      return {};
    return fail("not_joined", fmt::format("only {} members joined", tally().joined));
  }

  Result<Callers::Tally> play(Duration span) {
    for (Callers& some : all_) {
      some.clear_tally();
      some.play(1.0 * options_.slots / options_.loops, span);
    }
    std::this_thread::sleep_for(span + 1s);
    Callers::Tally sum;
    testing::eventually([&] { return (sum = tally()).waits.size() == sum.begun; }, 20s);
    if (sum.waits.size() == sum.begun && sum.wrong == 0) return sum;
    return fail("wrong",
                fmt::format("{} of {} transactions were answered, and {} answers were wrong",
                            sum.waits.size(), sum.begun, sum.wrong));
  }

 private:
  Callers::Tally tally() {
    Callers::Tally sum;
    for (Callers& some : all_) {
      const Callers::Tally part = some.tally();
      sum.waits.insert(sum.waits.end(), part.waits.begin(), part.waits.end());
      sum.begun += part.begun;
      sum.slots += part.slots;
      sum.wrong += part.wrong;
      sum.joined += part.joined;
    }
    return sum;
  }

  const Options& options_;
  std::deque<Callers> all_;
};

Result<> play_part_of_crowd(const Options& options) {
  Members members(options);
  PLEDGER_TRY(write_file(options.folder / fmt::format("ready-{}", getpid()), {}));
  testing::eventually([&] { return exists(options.folder / "go"); }, 1h);
  PLEDGER_TRY(members.join({}, true));
  PLEDGER_TRY(write_file(options.folder / fmt::format("back-{}", getpid()), {}));
  pause();
  return {};
}

// Members that all connect at one moment, from as many processes as their sockets need.
class Crowd {
 public:
  explicit Crowd(const Options& options) : folder_(options.folder) {
    const uint32_t most = kSocketsInProcess / (options.relays + 4);
    for (uint32_t first = 0; first < options.crowd; first += most) {
      parts_.push_back(
          process::Process::spawn(
              {fs::read_symlink("/proc/self/exe"), "--program", options.program, "--folder",
               folder_, fmt::format("--ports={}", fmt::join(options.ports, ",")),
               fmt::format("--relays={}", options.relays), fmt::format("--loops={}", options.loops),
               fmt::format("--members={}", std::min(most, options.crowd - first))},
              folder_ / "crowd.log", process::Tie::dies_with_us)
              .value());
    }
  }
  ~Crowd() {
    for (const process::Process& part : parts_) part.kill();
  }

  // When the last of them said so.
  Result<fs::file_time_type> await(std::string_view word) const {
    auto last = fs::file_time_type::min();
    for (const process::Process& part : parts_) {
      const fs::path file = folder_ / fmt::format("{}-{}", word, part.id());
      if (!testing::eventually([&] { return exists(file); }, kLongestJoin))
        return fail("no_crowd", process::end_of_log(folder_ / "crowd.log"));
      last = std::max(last, last_write_time(file));
    }
    return last;
  }

 private:
  const fs::path folder_;
  std::vector<process::Process> parts_;
};

void report(const Options& options, Callers::Tally tally, double relays_cpu_s) {
  fmt::print("relays {:.2f} CPU s", relays_cpu_s);
  if (options.slots > 0) fmt::print("; {} slots", tally.slots);
  if (options.rate == 0 && options.slots > 0)
    fmt::print(", {:.0f} us a slot", 1e6 * relays_cpu_s / tally.slots);
  if (!tally.waits.empty()) {
    std::ranges::sort(tally.waits);
    fmt::print(
        "; {} transactions, {:.0f} us a transaction; wait p50 {:.3f}, p99 {:.3f}, max {:.3f} s",
        tally.begun, 1e6 * relays_cpu_s / tally.begun, percentile(tally.waits, 0.5) / 1.0s,
        percentile(tally.waits, 0.99) / 1.0s, tally.waits.back() / 1.0s);
  }
  fmt::print("\n");
}

Result<> run(Options options) {
  const TempDir folder;
  options.folder = folder.path();
  // A crowd may slow the other members only by way of the relays.
  const auto set_apart = [&](double from, double to) {
    if (options.crowd > 0) keep_to_cores(from, to);
  };
  set_apart(0, 0.125);
  StandInFeed feed(options.validators, options.rows / (1s / kSealGap), options.format());
  feed.close_seal();
  const std::jthread sealing([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(kSealGap)) feed.close_seal();
  });
  const net::Identity office = net::make_authority("office");
  PLEDGER_TRY(net::write_identity(options.folder / "office.pem", office));
  PLEDGER_TRY(write_file(options.folder / "charter", ledger::encode_charter(feed.charter())));
  set_apart(0.125, 0.47);
  std::vector<RelayProcess> relays;
  while (relays.size() < options.relays + options.feed_relays) {
    auto relay = RelayProcess::start(options.program, options.relay_threads, feed, office,
                                     options.folder / std::to_string(relays.size()));
    PLEDGER_TRY(relay);
    options.ports.push_back(relays.emplace_back(std::move(*relay)).address.port);
  }
  const auto relays_cpu_s = [&] {
    double sum = 0;
    for (const RelayProcess& relay : relays | std::views::drop(options.silent))
      sum += relay.cpu_seconds();
    return sum;
  };

  set_apart(0.47, 1);
  const Crowd crowd(options);
  set_apart(0, 0.125);
  Members members(options);
  PLEDGER_TRY(members.join(options.members * 2ms, false));
  PLEDGER_TRY(crowd.await("ready"));
  PLEDGER_TRY(members.play(options.warm_up_seconds * 1s));

  fmt::print(stderr, "measuring process {}\n", relays.front().process.id());
  const std::jthread trouble([&] {
    std::this_thread::sleep_for(2s);
    PLEDGER_CHECK(write_file(options.folder / "go", {}));
    for (const RelayProcess& relay :
         std::span(relays).first(std::min(options.silent, options.relays)))
      relay.process.signal(options.killed ? SIGKILL : SIGSTOP);
  });
  const double cpu_before = relays_cpu_s();
  const uint64_t dialled_before = connections_dialled();
  const auto tally = members.play(options.seconds * 1s);
  const auto back_at = crowd.await("back");
  const double cpu_s = relays_cpu_s() - cpu_before;
  for (const RelayProcess& relay : relays) relay.process.kill();
  PLEDGER_TRY(tally);
  PLEDGER_TRY(back_at);
  if (options.crowd > 0) {
    fmt::print("a crowd of {} was back in {:.1f} s, with {:.1f} connections each; ", options.crowd,
               (*back_at - last_write_time(options.folder / "go")) / 1.0s,
               1.0 * (connections_dialled() - dialled_before) / options.crowd);
  }
  report(options, *tally, cpu_s);
  return {};
}

}  // namespace
}  // namespace pledger::net_bench

int main(int argc, char** argv) {
  using namespace pledger::net_bench;
  Options options;
  CLI::App app("The cost of calls through relays");
  app.option_defaults()->always_capture_default();
  app.add_option("--program", options.program, "The pledger that runs the relays")->required();
  app.add_option("--validators", options.validators)->check(CLI::Range(1, 255));
  app.add_option("--relays", options.relays, "For calls")->check(CLI::PositiveNumber);
  app.add_option("--feed-relays", options.feed_relays);
  app.add_option("--relay-threads", options.relay_threads);
  app.add_option("--members", options.members)->check(CLI::PositiveNumber);
  app.add_option("--rate", options.rate, "Their transactions a second");
  app.add_option("--zipf", options.zipf, "How unevenly the members share those");
  app.add_option("--slots", options.slots, "Their fetches of rows a second");
  app.add_option("--rows", options.rows, "The feed's, in a second");
  app.add_option("--seconds", options.seconds)->check(CLI::Range(3, 600));
  app.add_option("--warm-up-seconds", options.warm_up_seconds)->check(CLI::Range(1, 60));
  app.add_option("--crowd", options.crowd, "So many others connect after two seconds");
  app.add_option("--silent", options.silent, "So many relays are paused after two seconds");
  app.add_flag("--killed", options.killed, "Those are killed instead");
  app.add_option("--loops", options.loops, "Threads for the members")->check(CLI::PositiveNumber);
  app.add_flag("--old-format", options.old_format, "Format 2, in which no path is fetched");
  app.add_option("--folder", options.folder)->group("");
  app.add_option("--ports", options.ports)->delimiter(',')->group("");
  CLI11_PARSE(app, argc, argv);
  const pledger::Result<> result =
      options.folder.empty() ? run(options) : play_part_of_crowd(options);
  if (!result) fmt::print(stderr, "{}\n", result.error().message);
  return result ? 0 : 1;
}
