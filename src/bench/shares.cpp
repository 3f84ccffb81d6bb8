#include "bench/shares.h"

#include <algorithm>
#include <numeric>

namespace pledger::bench {

std::vector<size_t> traffic_of(const Workload& workload) {
  std::vector<size_t> traffic(workload.opening.members.size());
  for (const Request& request : workload.requests) ++traffic[request.party];
  return traffic;
}

std::vector<std::vector<MemberId>> split(std::vector<MemberId> parties,
                                         const std::vector<size_t>& traffic, size_t count) {
  // Following costs a wallet more than this. Counting it low keeps other wallets' seals off the
  // threads of the busiest parties, whose requests would wait behind them.
  const size_t idle_work = 1 + std::reduce(traffic.begin(), traffic.end()) / traffic.size() / 4;
  std::ranges::stable_sort(parties, std::greater{}, [&](MemberId party) { return traffic[party]; });
  std::vector<std::vector<MemberId>> groups(count);
  std::vector<size_t> work(count);
  for (const MemberId party : parties) {
    const auto lightest = std::ranges::min_element(work);
    *lightest += idle_work + traffic[party];
    groups[lightest - work.begin()].push_back(party);
  }
  return groups;
}

std::vector<MemberId> restarted_parties(const Workload& workload, size_t count) {
  const size_t members = workload.opening.members.size();
  std::vector<MemberId> parties(std::min(count, members));
  for (size_t index = 0; index < parties.size(); ++index)
    parties[index] = members - 1 - index * members / parties.size();
  return parties;
}

}  // namespace pledger::bench
