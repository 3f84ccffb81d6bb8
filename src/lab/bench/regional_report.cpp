#include "bench/regional_report.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/percentile.h"
#include "bench/report.h"
#include "bench/roster.h"

namespace pledger::bench {
namespace {

constexpr std::array kShares{0.5, 0.9, 0.99, 1.0};
constexpr double kSpellS = 5;

class RegionalReport {
 public:
  RegionalReport(const Workload& workload, const Results& results, const Measures& measures,
                 const Regional& regional)
      : workload_(workload), results_(results), measures_(measures), regional_(regional) {
    for (const Trace& trace : traces_of(workload, results, measures))
      traces_[placement_.members[request_of(trace).party]].push_back(trace);
  }

  void print_waits() const {
    const std::vector<Waits> waits = waits_between(0, INFINITY);
    for (RegionId region = 0; region < world_.size(); ++region) {
      fmt::print("region {:<14} floor {:.3f} s; {} validators, {} members\n",
                 world_.name_of(region),
                 std::chrono::duration<double>(placement_.floor_of(region)).count(),
                 std::ranges::count(placement_.validators, region),
                 std::ranges::count(placement_.members, region));
      fmt::print("  its requests        {}\n", describe_spread(waits[region].all, 1, "s"));
      fmt::print("  its small firms     {}\n", describe_spread(waits[region].of_small, 1, "s"));
      if (measures_.payments > 0)
        fmt::print("  its acceptances     {}\n",
                   describe_spread(waits[region].acceptances, 1, "s"));
    }
  }

  void print_steps(double step_s) const {
    print_heading("p50/p99/last, in ms");
    for (size_t step = 0; step * step_s <= workload_.last_at_s(); ++step) {
      const std::vector<Waits> waits = waits_between(step * step_s, (step + 1) * step_s);
      const auto print = [&](const std::string& name, std::vector<double> Waits::* kind) {
        print_row(name, [&](RegionId region) {
          return cell_of(waits[region].*kind, std::array{0.5, 0.99, 1.0});
        });
      };
      print(fmt::format("  from {:g} s", step * step_s), &Waits::all);
      print("    small firms", &Waits::of_small);
      if (measures_.payments > 0) print("    acceptances", &Waits::acceptances);
    }
  }

  void print_phases() const {
    print_heading("p50/p90/p99/last, in ms");
    const auto print = [&](std::string_view name, const auto& value_of) {
      print_row(fmt::format("  {}", name), [&](RegionId region) {
        return cell_of(values_of(traces_[region], value_of), kShares);
      });
    };
    for (size_t phase = 0; phase < kPhaseNames.size(); ++phase) {
      if (phase == kPhasesOfWait)
        print("whole wait", [](const Trace& trace) { return std::optional(trace.wait_s); });
      print(kPhaseNames[phase], [&](const Trace& trace) { return trace.phases_s[phase]; });
    }
    print_row("  origins abroad", [&](RegionId region) {
      return percent_of(traces_[region],
                        [&](const Trace& trace) { return is_abroad(trace, region); });
    });
  }

  // The slowest hundredth's mean of each phase shows what makes their tail.
  void print_phases_of_acceptances() const {
    if (measures_.acceptances.empty()) return;
    std::vector<std::vector<Trace>> traces(world_.size());
    for (const auto& [bank, own] : traces_of_acceptances(measures_))
      std::ranges::copy(own, std::back_inserter(traces[placement_.members.at(bank)]));
    for (std::vector<Trace>& each : traces) std::ranges::sort(each, std::greater{}, &Trace::wait_s);
    print_heading("accepting, p50/p99/tail");
    for (size_t phase = 0; phase < kPhaseNames.size(); ++phase) {
      if (kPhaseNames[phase] == "entry" || kPhaseNames[phase] == "answer") continue;
      print_row(fmt::format("  {}", kPhaseNames[phase]), [&](RegionId region) -> std::string {
        const auto times =
            values_of(traces[region], [&](const Trace& trace) { return trace.phases_s[phase]; });
        if (times.empty()) return "-";
        const auto tail = std::span(times).first((times.size() + 99) / 100);
        return fmt::format("{}/{:.0f}", cell_of(times, std::array{0.5, 0.99}),
                           1e3 * std::reduce(tail.begin(), tail.end()) / double(tail.size()));
      });
    }
  }

  void print_validators() const {
    if (regional_.stages.empty()) return;
    print_heading("its validators, likewise");
    for (const char* stage : {"queue", "check", "order", "commit", "body_wait", "log_sync",
                              "replay", "certify", "loop_lag"}) {
      print_row(fmt::format("  {}", stage), [&](RegionId region) {
        Histogram all;
        for (size_t id = 0; id < regional_.stages.size(); ++id) {
          const StageTimes& stages = regional_.stages[id];
          if (placement_.validators.at(id) == region && stages.contains(stage))
            all.add(stages.at(stage));
        }
        return all.count() == 0
                   ? "-"
                   : join_ms(kShares, [&](double share) { return all.percentile_s(share); });
      });
    }
  }

  // Each of the slowest requests is put down to the phase in which it lost most against the median.
  void print_slowest() const {
    std::vector<std::vector<Trace>> slowest = traces_;
    std::vector<std::array<double, kPhasesOfWait>> medians(world_.size());
    for (RegionId region = 0; region < world_.size(); ++region) {
      std::vector<Trace>& traces = slowest[region];
      for (size_t phase = 0; phase < kPhasesOfWait && !traces.empty(); ++phase) {
        auto times = values_of(traces, [&](const Trace& trace) { return trace.phases_s[phase]; });
        std::ranges::sort(times);
        medians[region][phase] = percentile(times, 0.5);
      }
      std::ranges::sort(traces, std::greater{}, &Trace::wait_s);
      traces.resize((traces.size() + 99) / 100);
    }
    const auto worst_phase_of = [&](const Trace& trace, RegionId region) {
      std::array<double, kPhasesOfWait> lost{};
      for (size_t phase = 0; phase < kPhasesOfWait; ++phase)
        lost[phase] = *trace.phases_s[phase] - medians[region][phase];
      return size_t(std::ranges::max_element(lost) - lost.begin());
    };
    const auto print = [&](const std::string& name, const auto& holds) {
      print_row(name, [&](RegionId region) {
        return percent_of(slowest[region],
                          [&](const Trace& trace) { return holds(trace, region); });
      });
    };
    print_heading("the slowest hundredth");
    for (size_t phase = 0; phase < kPhasesOfWait; ++phase) {
      print(fmt::format("  lost most in {}", kPhaseNames[phase]),
            [&](const Trace& trace, RegionId region) {
              return worst_phase_of(trace, region) == phase;
            });
    }
    print("  origins abroad",
          [&](const Trace& trace, RegionId region) { return is_abroad(trace, region); });
    print_row("  commonest party", [&](RegionId region) {
      return commonest(slowest[region],
                       [&](const Request& request) { return workload_.name_of(request.party); });
    });
    print_row("  commonest time", [&](RegionId region) {
      return commonest(slowest[region], [](const Request& request) {
        const double from_s = kSpellS * std::floor(request.at_s / kSpellS);
        return fmt::format("{:g} to {:g} s", from_s, from_s + kSpellS);
      });
    });
  }

  void print_leaders() const {
    if (regional_.leaders.empty()) return;
    fmt::print("leaders               {} elections", regional_.leaders.size() - 1);
    for (const auto& [from_s, id] : regional_.leaders)
      fmt::print("; {} in {} from {:.1f} s", id, world_.name_of(placement_.validators.at(id)),
                 from_s);
    fmt::print("\n");
  }

  void print_links() const {
    if (!regional_.carried) return;
    const regions::Carried& carried = *regional_.carried;
    const size_t transactions = std::ranges::count_if(measures_.commits, [&](const Commit& commit) {
      const double since_first_s = commit.at_us / 1e6 - workload_.first_at_s();
      return since_first_s >= 0 && since_first_s < workload_.busy_s();
    });
    const auto describe = [&](regions::Flow flow) {
      const double bytes = carried.bytes[static_cast<size_t>(flow)];
      return fmt::format("{:.1f} kB for each transaction, {:.1f} Mbit/s",
                         bytes / 1e3 / std::max<size_t>(1, transactions),
                         bytes * 8e-6 / workload_.busy_s());
    };
    fmt::print("between regions       with packets' headers, during {} transactions\n",
               transactions);
    fmt::print("  among validators    {}\n", describe(regions::Flow::among_validators));
    fmt::print("  calls to validators {}\n", describe(regions::Flow::relays_and_validators));
    fmt::print("  calls to relays     {}\n", describe(regions::Flow::wallets_and_relays));
    const double to_percent = 100.0 / std::max<uint64_t>(1, carried.packets);
    fmt::print(
        "late packets          of {}, {:.2f}% by over 1 ms, {:.2f}% by over 5 ms, and one by "
        "{:.1f} ms; {} more were dropped\n",
        carried.packets, carried.over_1_ms_late * to_percent, carried.over_5_ms_late * to_percent,
        carried.latest.count() / 1e3, carried.lost);
  }

 private:
  struct Waits {
    std::vector<double> all;
    std::vector<double> of_small;
    std::vector<double> acceptances;
  };

  // By region, of what was entered in that time.
  std::vector<Waits> waits_between(double from_s, double to_s) const {
    std::vector<Waits> waits(world_.size());
    const auto& requests = workload_.requests;
    for (size_t index =
             std::ranges::lower_bound(requests, from_s, {}, &Request::at_s) - requests.begin();
         index < requests.size() && requests[index].at_s < to_s; ++index) {
      if (!results_.answers[index]) continue;
      Waits& its = waits[placement_.members[requests[index].party]];
      its.all.push_back(results_.answers[index]->answered_s - requests[index].at_s);
      if (is_small_[requests[index].party]) its.of_small.push_back(its.all.back());
    }
    for (const Decided& each : measures_.acceptances) {
      if (each.seen_ms >= from_s * 1e3 && each.seen_ms < to_s * 1e3)
        waits[placement_.members.at(each.bank)].acceptances.push_back(each.wait_us / 1e6);
    }
    return waits;
  }

  const Request& request_of(const Trace& trace) const { return workload_.requests[trace.request]; }

  bool is_abroad(const Trace& trace, RegionId region) const {
    return trace.origin && placement_.validators.at(*trace.origin) != region;
  }

  static std::vector<double> values_of(const std::vector<Trace>& traces, const auto& value_of) {
    std::vector<double> values;
    for (const Trace& trace : traces) {
      if (const std::optional<double> value = value_of(trace)) values.push_back(*value);
    }
    return values;
  }

  static std::string join_ms(std::span<const double> shares,
                             const std::function<double(double)>& seconds_at) {
    std::vector<std::string> times(shares.size());
    std::ranges::transform(shares, times.begin(), [&](double share) {
      const double ms = std::round(1e3 * seconds_at(share)) + 0.0;  // Which is never -0.
      return std::isfinite(ms) ? fmt::format("{:.0f}", ms) : "more";
    });
    return fmt::format("{}", fmt::join(times, "/"));
  }

  static std::string cell_of(std::vector<double> seconds, std::span<const double> shares) {
    std::ranges::sort(seconds);
    return seconds.empty()
               ? "-"
               : join_ms(shares, [&](double share) { return percentile(seconds, share); });
  }

  static std::string percent_of(const std::vector<Trace>& traces,
                                const std::function<bool(const Trace&)>& holds) {
    if (traces.empty()) return "-";
    return fmt::format("{:.0f}%", 100.0 * std::ranges::count_if(traces, holds) / traces.size());
  }

  std::string commonest(const std::vector<Trace>& traces,
                        const std::function<std::string(const Request&)>& name_of) const {
    std::map<std::string, size_t> counts;
    for (const Trace& trace : traces) ++counts[name_of(request_of(trace))];
    if (counts.empty()) return "-";
    const auto most =
        std::ranges::max_element(counts, {}, [](const auto& each) { return each.second; });
    return fmt::format("{}: {:.0f}%", most->first, 100.0 * most->second / traces.size());
  }

  void print_heading(const std::string& name) const {
    print_row(name, [&](RegionId region) { return world_.name_of(region); });
  }

  void print_row(const std::string& name,
                 const std::function<std::string(RegionId)>& cell_in) const {
    fmt::print("{:<24}", name);
    for (RegionId region = 0; region < world_.size(); ++region)
      fmt::print(" {:>20}", cell_in(region));
    fmt::print("\n");
  }

  const Workload& workload_;
  const Results& results_;
  const Measures& measures_;
  const Regional& regional_;
  const Placement& placement_ = regional_.placement;
  const regions::World& world_ = placement_.world;
  const std::vector<bool> is_small_ = small_firms_of(workload_);
  std::vector<std::vector<Trace>> traces_{world_.size()};
};

}  // namespace

void print_regions(const Workload& workload, const Results& results, const Measures& measures,
                   const Regional& regional, double step_s) {
  const RegionalReport report(workload, results, measures, regional);
  report.print_waits();
  if (step_s > 0) report.print_steps(step_s);
  report.print_phases();
  report.print_phases_of_acceptances();
  report.print_validators();
  report.print_slowest();
  report.print_leaders();
  report.print_links();
}

}  // namespace pledger::bench
