#include "sim/sweep.h"

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>

#include "base/check.h"
#include "sim/lying/trial.h"
#include "sim/simulation.h"

namespace pledger::sim {
namespace {

std::string_view option_of(const Sweep& sweep) {
  if (sweep.has_liar) return "--liar ";
  if (sweep.has_loans) return "--loans ";
  if (sweep.has_archive) return "--archive ";
  return sweep.has_light_wallets ? "--light " : "";
}

auto simulator_of(const Sweep& sweep) {
  if (sweep.has_liar) return simulate_liar;
  if (sweep.has_loans) return simulate_loans;
  if (sweep.has_archive) return simulate_archive;
  return sweep.has_light_wallets ? simulate_light : simulate;
}

constexpr unsigned kMostSecondsForASeed = 600;

// In memory that all the children share.
struct Totals {
  std::atomic<uint64_t> started;
  std::atomic<uint64_t> failed;
  std::array<std::atomic<uint64_t>, kCountNames.size()> counts;
};

template <class T>
T& shared() {
  void* memory =
      mmap(nullptr, sizeof(T), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  PLEDGER_CHECK(memory != MAP_FAILED);
  return *new (memory) T{};
}

class Sweeper {
 public:
  explicit Sweeper(const Sweep& sweep) : sweep_(sweep) {}

  uint64_t run() {
    for (unsigned count = 0; count < sweep_.processes; ++count) start_child(shared<uint64_t>());
    while (!children_.empty()) {
      int status = 0;
      const auto child = children_.extract(wait(&status));
      if (child.empty() || status == 0) continue;
      ++totals_.failed;
      complain(*child.mapped(), "no_crash", fmt::format("it ended with wait status {}", status));
      if (has_seeds_left()) start_child(*child.mapped());
    }
    print_totals();
    return totals_.failed;
  }

 private:
  uint64_t validators_for(uint64_t seed) const {
    return sweep_.validators.first + seed % sweep_.validators.size();
  }

  bool has_seeds_left() const {
    return totals_.started < sweep_.seeds.size() && !(sweep_.stops_at_first && totals_.failed > 0);
  }

  void complain(uint64_t seed, std::string_view promise, std::string_view detail) const {
    fmt::print("{}{}--validators {} --seeds {} broke {}: {}\n",
               sweep_.regions.empty() ? "" : "--regions " + sweep_.regions + " ", option_of(sweep_),
               validators_for(seed), seed, promise, detail);
    std::fflush(stdout);
  }

  void start_child(uint64_t& seed_at_hand) {
    const pid_t child = fork();
    PLEDGER_CHECK(child >= 0);
    children_[child] = &seed_at_hand;
    if (child > 0) return;
    for (uint64_t offset = 0;
         has_seeds_left() && (offset = totals_.started++) < sweep_.seeds.size();) {
      run_seed(seed_at_hand = sweep_.seeds.first + offset);
    }
    std::exit(0);
  }

  void run_seed(uint64_t seed) {
    alarm(kMostSecondsForASeed);
    const Report report = simulator_of(sweep_)(validators_for(seed), seed, sweep_.is_traced);
    for (const auto& [promise, detail] : report.violations) {
      complain(seed, kPromiseNames.at(static_cast<size_t>(promise)), detail);
    }
    totals_.failed += report.violations.empty() ? 0 : 1;
    for (size_t at = 0; at < report.counts.size(); ++at) totals_.counts[at] += report.counts[at];
  }

  void print_totals() const {
    rusage usage{};
    getrusage(RUSAGE_CHILDREN, &usage);
    const auto seconds = [](timeval time) { return time.tv_sec + time.tv_usec / 1e6; };
    for (size_t at = 0; at < kCountNames.size(); ++at) {
      fmt::print("{}={} ", kCountNames[at], totals_.counts[at].load());
    }
    const uint64_t seeds = std::min(totals_.started.load(), sweep_.seeds.size());
    fmt::print("\n{} seeds, {} with violations, {:.3f} s of CPU each\n", seeds,
               totals_.failed.load(), (seconds(usage.ru_utime) + seconds(usage.ru_stime)) / seeds);
  }

  const Sweep& sweep_;
  Totals& totals_ = shared<Totals>();
  std::map<pid_t, uint64_t*> children_;
};

}  // namespace

uint64_t run(const Sweep& sweep) { return Sweeper(sweep).run(); }

}  // namespace pledger::sim
