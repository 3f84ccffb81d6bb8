#include "bench/report.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "base/percentile.h"
#include "bench/check.h"
#include "bench/roster.h"

namespace pledger::bench {
namespace {

constexpr size_t kMostKinds = 12;
constexpr size_t kMostProblemsShown = 20;
// No transaction can commit before the first proofs are made.
constexpr double kFirstCommitS = 1;

std::string kind_of(const Workload& workload, const PartyUse& use) {
  if (workload.is_bank(use.party)) return "banks";
  return std::array{"full exporters", "light wallets", "woken wallets", "hosted wallets"}.at(
      static_cast<size_t>(use.mode));
}

void print_waits(const Workload& workload, const Results& results, const Measures& measures) {
  const std::set<MemberId> restarted(measures.restarted_parties.begin(),
                                     measures.restarted_parties.end());
  std::map<std::string, std::vector<double>> by_restart;
  const auto traffic = traffic_of(workload);
  const std::vector<bool> is_small = small_firms_of(workload);
  std::vector<double> of_small;
  std::map<std::string, std::vector<double>> by_wallet;
  std::vector<std::string> kinds(traffic.size());
  for (const PartyUse& use : measures.parties) kinds.at(use.party) = kind_of(workload, use);
  const MemberId busiest = std::ranges::max_element(traffic) - traffic.begin();
  std::vector<double> all;
  std::vector<double> of_busiest;
  std::vector<double> singles;
  std::map<std::string, std::vector<double>> by_outcome;
  std::map<std::string, std::vector<double>> by_kind;
  for (size_t index = 0; index < workload.requests.size(); ++index) {
    const Request& request = workload.requests[index];
    const auto& answer = results.answers[index];
    if (!answer) continue;
    const double wait_s = all.emplace_back(answer->answered_s - request.at_s);
    if (!request.is_row()) singles.push_back(wait_s);
    if (request.party == busiest) of_busiest.push_back(wait_s);
    if (is_small[request.party]) of_small.push_back(wait_s);
    by_wallet[kinds[request.party]].push_back(wait_s);
    by_restart[restarted.contains(request.party) ? "restarted wallets" : "the other wallets"]
        .push_back(wait_s);
    by_outcome[std::string(to_string(answer->outcome))].push_back(wait_s);
    by_kind["refs " + request.ref.substr(0, request.ref.find('-'))].push_back(wait_s);
  }
  fmt::print("entry to answer       {}\n", describe_spread(all, 1, "s"));
  fmt::print("  the busiest party   {}\n", describe_spread(of_busiest, 1, "s"));
  fmt::print("  small firms         {}\n", describe_spread(of_small, 1, "s"));
  if (singles.size() < all.size()) {
    fmt::print("  apart from rows     {}\n", describe_spread(singles, 1, "s"));
  }
  for (const auto* groups : {&by_wallet, &by_restart, &by_outcome, &by_kind}) {
    if (groups->size() < 2 || groups->size() > kMostKinds) continue;
    for (const auto& [name, waits] : *groups) {
      fmt::print("  {:<20}{}\n", name, describe_spread(waits, 1, "s"));
    }
  }
}

void print_first_waits_of_sleepers(const Workload& workload, const Results& results,
                                   const Measures& measures) {
  std::set<MemberId> asleep;
  for (const PartyUse& use : measures.parties) {
    if (use.mode == Mode::asleep) asleep.insert(use.party);
  }
  if (asleep.empty()) return;
  std::vector<double> waits;
  for (size_t index = 0; index < workload.requests.size(); ++index) {
    const Request& request = workload.requests[index];
    if (asleep.erase(request.party) > 0 && results.answers[index])
      waits.push_back(results.answers[index]->answered_s - request.at_s);
  }
  fmt::print("asleep                {}\n", describe_spread(waits, 1, "s"));
}

std::vector<double> commit_waits(const Measures& measures, double from_s, double to_s) {
  std::vector<double> waits;
  for (const Commit& commit : measures.commits) {
    if (commit.at_us >= from_s * 1e6 && commit.at_us < to_s * 1e6) waits.push_back(commit.wait_us);
  }
  return waits;
}

// While requests were arriving: the tail after them has gaps of its own.
uint32_t longest_gap_ms(const Measures& measures, double end_s) {
  std::vector<uint32_t> times;
  times.reserve(measures.commits.size());
  for (const Commit& commit : measures.commits) times.push_back(commit.at_us / 1000);
  std::ranges::sort(times);
  uint32_t longest = 0;
  for (size_t i = 1; i < times.size() && times[i - 1] < end_s * 1000; ++i) {
    longest = std::max(longest, times[i] - times[i - 1]);
  }
  return longest;
}

void print_commits(const Workload& workload, const Measures& measures) {
  const double span_s = workload.busy_s();
  const double end_s = workload.first_at_s() + span_s + kFirstCommitS;
  std::vector<double> makings(measures.commits.size());
  std::ranges::transform(measures.commits, makings.begin(), &Commit::making_us);
  fmt::print("start to submission   {}\n", describe_spread(makings, 1e-6, "s"));
  fmt::print("submission to commit  {}\n",
             describe_spread(commit_waits(measures, 0, INFINITY), 1e-3, "ms"));
  fmt::print("ledger rate           {:.0f} tx/s; longest time without a commit {} ms\n",
             commit_waits(measures, 0, end_s).size() / span_s, longest_gap_ms(measures, end_s));
}

// Requests count where they were entered, and transactions where they committed, a proof later.
void print_step(const Workload& workload, const Results& results, const Measures& measures,
                double from_s, double step_s) {
  const std::vector<bool> is_small = small_firms_of(workload);
  std::vector<double> waits;
  std::vector<double> of_small;
  for (size_t index = 0; index < workload.requests.size(); ++index) {
    const double at_s = workload.requests[index].at_s;
    const auto& answer = results.answers[index];
    if (!answer || at_s < from_s || at_s >= from_s + step_s) continue;
    waits.push_back(answer->answered_s - at_s);
    if (is_small[workload.requests[index].party]) of_small.push_back(waits.back());
  }
  const auto commits =
      commit_waits(measures, from_s + kFirstCommitS, from_s + kFirstCommitS + step_s);
  fmt::print("from {:3.0f} s {:6.0f} tx/s  commit {}  answer {}\n", from_s, commits.size() / step_s,
             describe_spread(commits, 1e-3, "ms"), describe_spread(waits, 1, "s"));
  fmt::print("  its small firms     {}\n", describe_spread(of_small, 1, "s"));
}

size_t undecided_payments(const Measures& measures) {
  return measures.payments - measures.acceptances.size() - measures.returns.size();
}

void print_decisions(const Measures& measures) {
  if (measures.payments == 0) return;
  const auto describe = [](const std::vector<Decided>& decisions, std::string_view whole = "") {
    std::vector<double> waits_us(decisions.size());
    std::ranges::transform(decisions, waits_us.begin(), &Decided::wait_us);
    return describe_spread(waits_us, 1e-6, "s", whole);
  };
  fmt::print("banks' acceptances    {}\n",
             describe(measures.acceptances, fmt::format(" of {} payments", measures.payments)));
  fmt::print("banks' returns        {}; {} undecided\n", describe(measures.returns),
             undecided_payments(measures));
}

double cores_of(uint64_t cpu_ms, const CpuUse& use) {
  return double(cpu_ms) / std::max<uint64_t>(1, use.span_ms);
}

std::string describe(const CpuUse& use) {
  return fmt::format("{:.2f} CPU seconds in {:.1f} s, by {} processes: {:.2f} cores and {:.0f} MB",
                     use.cpu_ms / 1e3, use.span_ms / 1e3, use.processes, cores_of(use.cpu_ms, use),
                     use.resident_bytes / 1e6);
}

void print_lines(const Workload& workload, const Measures& measures) {
  std::map<std::string, std::array<std::vector<double>, 2>> by_wallet;
  for (const PartyUse& use : measures.parties) {
    if (use.received_bytes == 0 || use.mode == Mode::asleep) continue;
    auto& [received, sent] = by_wallet[kind_of(workload, use)];
    received.push_back(use.received_bytes);
    sent.push_back(use.sent_bytes);
  }
  fmt::print("a wallet's line       by the kernel's count, with calls and packets' headers\n");
  const double to_mbit = 8e-6 / workload.busy_s();
  for (const auto& [kind, bytes] : by_wallet) {
    fmt::print("  {:<20}{}\n", "to " + kind, describe_spread(bytes[0], to_mbit, "Mbit/s"));
    fmt::print("  {:<20}{}\n", "from " + kind, describe_spread(bytes[1], to_mbit, "Mbit/s"));
  }
}

void print_loads(const Workload& workload, const Measures& measures) {
  const FeedUse& feed = measures.feed;
  fmt::print(
      "feed                  {} bytes received by {} wallets{}; {} of them in detail files\n",
      feed.scan_bytes + feed.detail_bytes, feed.readers,
      measures.hosts.empty()
          ? ""
          : fmt::format(" and by {} hosts of {} more", measures.hosts.size(),
                        std::ranges::count(measures.parties, Mode::hosted, &PartyUse::mode)),
      feed.detail_bytes);
  if (const auto sharing = std::ranges::count_if(measures.parties, &PartyUse::shares_feed)) {
    fmt::print("shared feed           {} wallets read it from a relay on their own machine\n",
               sharing);
  }
  print_lines(workload, measures);
  fmt::print(
      "a wallet's worst lag  {}\n",
      describe_spread({measures.worst_lags_ms.begin(), measures.worst_lags_ms.end()}, 1e-3, "s"));
  fmt::print("relays                {}\n",
             measures.relays ? describe(*measures.relays) : "not measured, since they ran apart");
  if (measures.validators) fmt::print("validators            {}\n", describe(*measures.validators));
  fmt::print("drivers               {}, or {:.2f} MB a wallet; ready in {:.0f} s\n",
             describe(measures.drivers),
             measures.drivers.resident_bytes / 1e6 / workload.opening.members.size(),
             measures.ready_ms / 1e3);
  for (const HostUse& host : measures.hosts) {
    fmt::print(
        "  a host among them   {:.2f} cores apart from proving, and {:.0f} MB; started in {:.1f} "
        "s; "
        "{} openings; at most {} proofs at once\n",
        cores_of(host.process.cpu_ms - std::min(host.process.cpu_ms, host.proving_ms),
                 host.process),
        host.process.resident_bytes / 1e6, host.start_ms / 1e3, host.openings,
        host.most_proofs_at_once);
  }
}

// What the hosted parties saw before the host was first struck, and after each strike.
void print_hosts_outages(const Workload& workload, const Results& results,
                         const Measures& measures) {
  constexpr double kLastAnswersS = 0.3;  // They may have left the host just before.
  constexpr double kAftermathS = 10;
  if (measures.host_strikes_ms.empty()) return;
  std::set<MemberId> hosted;
  for (const PartyUse& use : measures.parties) {
    if (use.mode == Mode::hosted) hosted.insert(use.party);
  }
  std::vector<std::pair<double, double>> spans;  // From each request's time to its answer.
  std::vector<double> waits;
  for (size_t index = 0; index < workload.requests.size(); ++index) {
    const Request& request = workload.requests[index];
    const auto& answer = results.answers[index];
    if (!answer || !hosted.contains(request.party)) continue;
    spans.emplace_back(request.at_s, answer->answered_s);
    if (answer->answered_s < measures.host_strikes_ms.front() / 1e3)
      waits.push_back(answer->answered_s - request.at_s);
  }
  fmt::print("host before a strike  {}\n", describe_spread(waits, 1, "s"));
  for (const uint32_t struck_ms : measures.host_strikes_ms) {
    const double struck_s = struck_ms / 1e3;
    double back_s = INFINITY;
    waits.clear();
    for (const auto& [at_s, answered_s] : spans) {
      if (answered_s > struck_s + kLastAnswersS) back_s = std::min(back_s, answered_s);
      if (answered_s > struck_s && at_s < struck_s + kAftermathS)
        waits.push_back(answered_s - at_s);
    }
    fmt::print("host struck at {:3.0f} s  first answer after {:.2f} s; waits {}\n", struck_s,
               back_s - struck_s, describe_spread(waits, 1, "s"));
  }
}

void print_proofs(const Measures& measures, size_t requests) {
  fmt::print(
      "proofs                {:.3f} a request; {} made again; {} for housekeeping ({:.1f}%); at "
      "most {} at once for one party\n",
      double(measures.proofs) / requests, measures.proofs_again, measures.housekeeping_proofs,
      100.0 * measures.housekeeping_proofs / std::max<uint64_t>(1, measures.proofs),
      measures.most_proofs_at_once);
  fmt::print("prover                cpu in {} wallets, delay in {}\n", measures.cpu_prover_wallets,
             measures.delay_prover_wallets);
  uint64_t all_cores = 0;
  uint32_t most_cores = 0;
  for (const PartyUse& use : measures.parties) {
    all_cores += use.cores;
    most_cores = std::max(most_cores, use.cores);
  }
  fmt::print("cores for proofs      at most {} for one party, and {} in all\n", most_cores,
             all_cores);
  fmt::print("calls                 {} in {} envelopes; {} answered busy\n", measures.calls,
             measures.envelopes, measures.busy_answers);
}

}  // namespace

std::string describe_spread(std::vector<double> values, double scale, std::string_view unit,
                            std::string_view after_count) {
  if (values.empty()) return fmt::format("none{}", after_count);
  std::ranges::sort(values);
  const auto at = [&](double share) { return percentile(values, share) * scale; };
  return fmt::format(
      "p50 {1:.3f} {0}  p99 {2:.3f} {0}  max {3:.3f} {0}  ({4}){6}  p99.9 {5:.3f} {0}", unit,
      at(0.5), at(0.99), at(1), values.size(), at(0.999), after_count);
}

Result<> report(const Workload& workload, const Results& results, const Measures& measures,
                double step_s, const std::optional<Regional>& regional) {
  if (const size_t requests = workload.requests.size(); requests > 0) {
    const double span_s = std::max(1.0, workload.requests.back().at_s);
    fmt::print("offered               {} requests in {:.1f} s, by {} parties\n", requests, span_s,
               workload.opening.members.size());
    print_waits(workload, results, measures);
    print_first_waits_of_sleepers(workload, results, measures);
    print_hosts_outages(workload, results, measures);
    print_decisions(measures);
    print_commits(workload, measures);
    for (size_t step = 0; step_s > 0 && step * step_s < span_s; ++step) {
      print_step(workload, results, measures, step * step_s, step_s);
    }
    print_proofs(measures, requests);
  }
  print_loads(workload, measures);
  if (regional) print_regions(workload, results, measures, *regional, step_s);
  auto problems = check(workload, results);
  if (const size_t undecided = undecided_payments(measures); undecided > 0) {
    problems.push_back(fmt::format("banks did not decide {} payments", undecided));
  }
  for (size_t i = 0; i < std::min(problems.size(), kMostProblemsShown); ++i) {
    fmt::print("wrong                 {}\n", problems[i]);
  }
  if (!problems.empty()) {
    return fail("wrong_answers", fmt::format("{} answers are wrong or missing", problems.size()));
  }
  fmt::print("check                 every answer is right\n");
  return {};
}

}  // namespace pledger::bench
