// Runs real validators in virtual time on a model of uneven machines, and prints the waits from
// the first call to the receipt. It compares designs; its figures are not those of any machine.
// Disks, replay and the wallet's own network take no time in it.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <random>

#include "base/percentile.h"
#include "validator/testing/story.h"

namespace pledger::validator::testing {
namespace {

using namespace std::chrono_literals;

struct Options {
  ValidatorId validators = 24;
  uint32_t verifiers = 2;
  double rate = 8000;
  double cores = 4;
  double taken_cores = 0;  // By replay and the like, on the quickest machine.
  // The share of a verifier's or a link's time for which the mean machine's host takes its core.
  double steal = 0;
  double link_mbit = 10'000;  // Each way, on the quickest machine.
  uint32_t seed = 1;
  ValidatorId sites = 1;
  int seconds = 3;
};

constexpr Duration kProof = 2ms;
constexpr Duration kMeanStall = 15ms;
constexpr Duration kNearHop = 1500us;
constexpr Duration kFarHop = 40ms;
constexpr Duration kWarmUp = 2s;
constexpr Duration kLoadWindow = 10ms;
constexpr double kPacketMicros = 25;          // In the link's queue, at either end.
constexpr double kMessageMicros = 50;         // More, on any core, at either end.
constexpr double kCarriedMicrosPerKib = 15;   // At either end; with replay, for a body.
constexpr double kLeastCoresForProofs = 0.2;  // What their low priority still gets them.

Duration micros(double count) { return Duration(std::llround(count)); }

// Messages come first, and proofs get the cores that are left.
struct Machine {
  double slowness = 1;
  double cores_for_proofs = 0;
  double steal = 0;
  double used_micros = 0;  // On messages, in this window.
  Instant sends_until;
  Instant receives_until;
  Instant verifiers_free_at;

  Duration verify(Instant now) {
    verifiers_free_at =
        std::max(verifiers_free_at, now) + micros(kProof.count() / cores_for_proofs);
    return std::max(verifiers_free_at - now, kProof);
  }
  void end_window(double cores) {
    const double left = cores - std::exchange(used_micros, 0) / kLoadWindow.count();
    cores_for_proofs += (std::max(left, kLeastCoresForProofs) - cores_for_proofs) / 4;
  }
};

Policy policy_for(const Options& options) {
  Policy policy{.seals_in_log = 4};
  policy.cores_for_overhead = options.cores / 2;
  policy.least_cores_for_overhead = options.cores / 6;
  return policy;
}

class Model {
 public:
  explicit Model(const Options& options)
      : options_(options), story_(options.validators, options.verifiers, policy_for(options)) {
    for (ValidatorId id = 0; id < options.validators; ++id) {
      // Most are near the best, and the worst takes twice as long over all but proofs.
      const double rank =
          ((id * 7 + options.seed - 1) % options.validators) / (options.validators - 1.0);
      const double badness = rank * rank * rank;
      machines_.push_back({1 + badness, options.cores, 4 * badness * options.steal});
      story_.cluster.set_proof_time(
          id, [this, id] { return machines_[id].verify(now()) + stall(machines_[id], kProof); });
    }
    story_.cluster.set_network(std::bind_front(&Model::delay, this));
    end_window();
  }

  void run() {
    story_.loop.run_for(4s);
    messages_ = 0;
    start_ = now() + kWarmUp;
    end_ = start_ + std::chrono::seconds(options_.seconds);
    std::exponential_distribution<double> gap(options_.rate / 1e6);
    while (now() < end_) {
      story_.loop.run_for(micros(gap(random_)));
      send(story_.transaction(), now());
      ++offered_;
    }
    story_.loop.run_for(2s);
    report();
  }

 private:
  Instant now() const { return story_.loop.now(); }

  Duration stall(const Machine& machine, Duration work) {
    if (!std::bernoulli_distribution(std::min(machine.steal * work / kMeanStall, 1.0))(random_))
      return {};
    return micros(std::exponential_distribution<>(1.0 / kMeanStall.count())(random_));
  }

  Duration carry(Machine& machine, Instant Machine::* queue, size_t bytes) {
    machine.used_micros +=
        machine.slowness * (kPacketMicros + kMessageMicros + kCarriedMicrosPerKib * bytes / 1024);
    const Duration work =
        micros(machine.slowness * (kPacketMicros + 8.0 * bytes / options_.link_mbit));
    machine.*queue = std::max(machine.*queue, now()) + work + stall(machine, work);
    return machine.*queue - now();
  }

  Duration delay(ValidatorId from, ValidatorId to, ByteView bytes) {
    ++messages_;
    const Duration link = std::max(carry(machines_[from], &Machine::sends_until, bytes.size()),
                                   carry(machines_[to], &Machine::receives_until, bytes.size()));
    Instant& last = last_arrival_[{from, to}];  // A connection keeps its order.
    const bool is_near = from % options_.sites == to % options_.sites;
    last = std::max(last, now() + link + (is_near ? kNearHop : kFarHop));
    return last - now();
  }

  void end_window() {
    for (Machine& machine : machines_) {
      machine.end_window(options_.cores - options_.taken_cores * machine.slowness);
    }
    story_.loop.after(kLoadWindow, [this] { end_window(); });
  }

  // Wallets shun a validator that is a third slower than the quick ones, but not all know which.
  ValidatorId choose() {
    std::vector<Duration> waits = usual_waits_;
    const auto quick = waits.begin() + std::ssize(waits) / 3;
    std::ranges::nth_element(waits, quick);
    const ValidatorId drawn = random_() % options_.validators;
    return usual_waits_[drawn] <= *quick * 4 / 3 + 3ms ? drawn : random_() % options_.validators;
  }

  // A client that is turned away tries two more validators.
  void send(const ledger::Transaction& transaction, Instant first_call, int tries = 1) {
    const ValidatorId chosen = choose();
    story_.cluster.call(chosen, transaction, [=, this](const protocol::Reply& reply) {
      usual_waits_[chosen] = Duration(reply.usual_wait_us);
      if (reply.answer == protocol::Answer::judged) {
        committed_ += now() >= start_ && now() < end_ ? 1 : 0;
        if (first_call >= start_) waits_.push_back((now() - first_call) / 1.0ms);
      } else if (tries < 3) {
        story_.loop.after(4 * kNearHop, [=, this] { send(transaction, first_call, tries + 1); });
      } else {
        ++given_up_;
      }
    });
  }

  double total(const std::string& metric) {
    double sum = 0;
    for (ValidatorId id = 0; id < options_.validators; ++id) sum += story_.metric(id, metric);
    return sum;
  }

  void report() {
    std::ranges::sort(waits_);
    const double taken = offered_ - given_up_;
    fmt::print("{:.0f} tx/s, p50 {:.1f} ms, p90 {:.1f} ms, p99 {:.1f} ms, {:.1f}% given up; ",
               committed_ / options_.seconds, percentile(waits_, 0.5), percentile(waits_, 0.9),
               percentile(waits_, 0.99), 100 * given_up_ / offered_);
    fmt::print("{:.1f} records a batch, {:.2f} proofs a record, {} hedges, {} busy; mean ms:",
               taken / total("batches_total"), total("proofs_verified_total") / taken,
               total("hedges_total"), total("answers_total{answer=\"busy\"}"));
    for (const std::string stage : {"queue", "check", "order", "commit"}) {
      const std::string label = "{stage=\"" + stage + "\"}";
      fmt::print(" {} {:.1f}", stage,
                 1000 * total("stage_seconds_sum" + label) / total("stage_seconds_count" + label));
    }
    const ValidatorId leader = story_.cluster.newest_leader().value_or(0);
    fmt::print("; {:.1f} messages a record, {} bodies fetched; the leader's slowness is {:.2f}\n",
               messages_ / taken, total("bodies_fetched_total"), machines_[leader].slowness);
  }

  Options options_;
  Story story_;
  std::mt19937 random_{options_.seed};
  std::vector<Machine> machines_;
  std::vector<Duration> usual_waits_ = std::vector<Duration>(options_.validators);
  std::map<std::pair<ValidatorId, ValidatorId>, Instant> last_arrival_;
  Instant start_;
  Instant end_;
  std::vector<double> waits_;
  double messages_ = 0;
  double offered_ = 0;
  double committed_ = 0;
  double given_up_ = 0;
};

}  // namespace
}  // namespace pledger::validator::testing

int main(int count, char** arguments) {
  pledger::validator::testing::Options options;
  CLI::App app("Waits from intake to receipt, on a model of uneven machines");
  app.add_option("--validators", options.validators);
  app.add_option("--verifiers", options.verifiers, "0 for all");
  app.add_option("--rate", options.rate, "Transactions a second");
  app.add_option("--cores", options.cores);
  app.add_option("--taken-cores", options.taken_cores);
  app.add_option("--steal", options.steal);
  app.add_option("--link-mbit", options.link_mbit);
  app.add_option("--seed", options.seed);
  app.add_option("--sites", options.sites, "They are 80 ms apart");
  app.add_option("--seconds", options.seconds);
  CLI11_PARSE(app, count, arguments);
  pledger::validator::testing::Model(options).run();
}
