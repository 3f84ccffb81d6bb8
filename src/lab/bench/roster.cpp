#include "bench/roster.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace pledger::bench {
namespace {

std::vector<uint32_t> cores_of(const Workload& workload, const RosterOptions& options) {
  std::vector<double> proofs(workload.opening.members.size());
  for (const Request& request : workload.requests) {
    proofs[request.party] += request.to ? 1 : 1.0 / ledger::kRequestKeysPerTx;
    if (request.operation == Operation::pay && workload.is_bank(*request.to)) ++proofs[*request.to];
  }
  std::vector<uint32_t> cores;
  for (MemberId party = 0; party < proofs.size(); ++party) {
    const uint32_t least = workload.is_bank(party) ? options.bank_cores : options.wallet_cores;
    const uint32_t twice_needed = std::ceil(2 * proofs[party] / workload.busy_s());
    cores.push_back(options.cores_by_traffic ? std::max(least, twice_needed) : least);
  }
  return cores;
}

}  // namespace

std::vector<size_t> traffic_of(const Workload& workload) {
  std::vector<size_t> traffic(workload.opening.members.size());
  for (const Request& request : workload.requests) ++traffic[request.party];
  return traffic;
}

std::vector<MemberId> exporters_quietest_first(const Workload& workload) {
  const std::vector<size_t> traffic = traffic_of(workload);
  std::vector<MemberId> exporters;
  for (MemberId party = traffic.size(); party-- > 0;) {
    if (!workload.is_bank(party)) exporters.push_back(party);
  }
  std::ranges::stable_sort(exporters, {}, [&](MemberId party) { return traffic[party]; });
  return exporters;
}

std::vector<bool> small_firms_of(const Workload& workload) {
  std::vector<MemberId> exporters = exporters_quietest_first(workload);
  exporters.resize(exporters.size() * 99 / 100);
  std::vector<bool> is_small(workload.opening.members.size());
  for (const MemberId party : exporters) is_small[party] = true;
  return is_small;
}

Result<Roster> make_roster(const Workload& workload, const RosterOptions& options) {
  Roster roster{traffic_of(workload), std::vector(workload.opening.members.size(), Mode::full),
                cores_of(workload, options)};
  const std::vector<MemberId> exporters = exporters_quietest_first(workload);
  if (uint64_t{options.hosted} + options.light > exporters.size()) {
    return fail("bad_option", fmt::format("--hosted and --light may add up to at most {}, which is "
                                          "all the workload's exporters",
                                          exporters.size()));
  }
  uint32_t asleep = 0;
  for (size_t rank = 0; rank < options.hosted + options.light; ++rank) {
    Mode& mode = roster.modes[exporters[rank]] = rank < options.hosted ? Mode::hosted : Mode::light;
    if (mode == Mode::light && roster.traffic[exporters[rank]] > 0 && asleep < options.asleep) {
      mode = Mode::asleep;
      ++asleep;
    }
  }
  if (asleep == options.asleep) return roster;
  return fail(
      "bad_option",
      fmt::format("--asleep may be at most {}, since so many light wallets have requests", asleep));
}

}  // namespace pledger::bench
