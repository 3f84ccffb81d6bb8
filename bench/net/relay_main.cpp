// Calls at a fixed rate through one relay, to stand-in validators that answer after a delay.
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <random>

#include "base/percentile.h"
#include "protocol/routes.h"
#include "relay/test_rig.h"

namespace pledger {
namespace {

using namespace std::chrono_literals;

struct Options {
  uint32_t validators = 60;
  uint32_t paused = 0;
  uint32_t members = 3040;
  uint32_t rate = 20'000;
  uint32_t seconds = 10;
  uint32_t warm_up_seconds = 10;
  uint32_t hold_ms = 20;
  uint32_t relay_threads = 4;
  uint32_t loops = 4;
  bool http1 = false;
};

// Some of the members, on one loop. The rate climbs through the warm-up, which is not counted.
class Driver {
 public:
  Driver(const Options& options, const relay::TestRig& rig, uint32_t index)
      : options_(options), random_(index) {
    for (uint32_t member = index; member < options.members; member += options.loops) {
      clients_.push_back(net::HttpClient::open(loop_, {.server = rig.config.listen,
                                                       .tls = rig.member(std::to_string(member)),
                                                       .http2 = !options.http1,
                                                       .is_urgent = true}));
    }
  }

  void start() {
    loop_.post([this] {
      due_ = loop_.now();
      counted_from_ = due_ + std::chrono::seconds(options_.warm_up_seconds);
      send_due();
    });
  }
  void stop() { loop_.stop(); }

  std::vector<Duration> waits;
  std::map<std::string, size_t> outcomes;

 private:
  void send_due() {
    if (due_ > counted_from_ + std::chrono::seconds(options_.seconds)) return;
    while (due_ <= loop_.now()) {
      send(due_);
      const double cold =
          std::max<double>(0, (counted_from_ - due_) / 1.0s / options_.warm_up_seconds);
      const double rate = options_.rate * std::max(0.02, 1 - cold) / options_.loops;
      due_ += Duration(std::llround(1e6 * std::exponential_distribution<>(rate)(random_)));
    }
    loop_.after(due_ - loop_.now(), [this] { send_due(); });
  }

  void send(Instant due) {
    const net::HttpRequest call{
        "POST", protocol::call_path(random_() % options_.validators), {}, Bytes(1600)};
    clients_[random_() % clients_.size()]->request(call, 2s, [this, due](const auto& response) {
      if (due < counted_from_) return;
      waits.push_back(loop_.now() - due);
      ++outcomes[response ? std::to_string(response->status) : response.error().code];
    });
  }

  const Options& options_;
  std::mt19937 random_;
  net::EventLoop loop_{"members"};
  std::vector<std::unique_ptr<net::HttpClient>> clients_;
  Instant due_;
  Instant counted_from_;
};

void report(const Options& options, const std::vector<std::unique_ptr<Driver>>& drivers,
            double relay_cpu_s) {
  std::vector<Duration> waits;
  std::map<std::string, size_t> outcomes;
  for (const auto& driver : drivers) {
    driver->stop();
    waits.insert(waits.end(), driver->waits.begin(), driver->waits.end());
    for (const auto& [outcome, count] : driver->outcomes) outcomes[outcome] += count;
  }
  PLEDGER_CHECK(!waits.empty());
  std::ranges::sort(waits);
  const auto added_ms = [&](double percent) {
    return percentile(waits, percent / 100) / 1.0ms - options.hold_ms;
  };
  fmt::print(
      "{} calls/s, outcomes {}; added wait p50 {:.2f} ms, p99 {:.2f} ms; relay {:.2f} cores\n",
      waits.size() / options.seconds, outcomes, added_ms(50), added_ms(99),
      relay_cpu_s / options.seconds);
}

// The relay runs in this process, so its threads are told apart by name.
double relay_cpu_seconds() {
  double seconds = 0;
  for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task")) {
    std::string name;
    double running_ns = 0;
    std::ifstream(thread.path() / "comm") >> name;
    std::ifstream(thread.path() / "schedstat") >> running_ns;
    if (name == "calls" || name == "feed" || name == "readers") seconds += running_ns / 1e9;
  }
  return seconds;
}

void run(const Options& options) {
  net::EventLoop holder("holder");
  relay::TestRig rig(
      options.validators, [&](uint32_t, const auto&, const net::Responder& responder) {
        holder.after(std::chrono::milliseconds(options.hold_ms),
                     [responder] { responder.send({200, {}, {net::share(Bytes(100))}}); });
      });
  for (uint32_t id = 0; id < options.paused; ++id) rig.pause(id);
  rig.config.threads = options.relay_threads;
  PLEDGER_CHECK(rig.start());

  std::vector<std::unique_ptr<Driver>> drivers;
  while (drivers.size() < options.loops)
    drivers.push_back(std::make_unique<Driver>(options, rig, drivers.size()));
  for (const auto& driver : drivers) driver->start();
  std::this_thread::sleep_for(std::chrono::seconds(options.warm_up_seconds));
  const double before = relay_cpu_seconds();
  std::this_thread::sleep_for(std::chrono::seconds(options.seconds));
  const double relay_cpu_s = relay_cpu_seconds() - before;
  std::this_thread::sleep_for(2500ms);
  report(options, drivers, relay_cpu_s);
}

}  // namespace
}  // namespace pledger

int main(int argc, char** argv) {
  pledger::Options options;
  CLI::App app("The cost of a relay");
  app.option_defaults()->always_capture_default();
  app.add_option("--validators", options.validators);
  app.add_option("--paused", options.paused, "Validators that accept and never answer");
  app.add_option("--members", options.members);
  app.add_option("--rate", options.rate);
  app.add_option("--seconds", options.seconds);
  app.add_option("--warm-up-seconds", options.warm_up_seconds);
  app.add_option("--hold-ms", options.hold_ms);
  app.add_option("--relay-threads", options.relay_threads);
  app.add_flag("--http1", options.http1, "Between the members and the relay");
  CLI11_PARSE(app, argc, argv);
  pledger::run(options);
}
