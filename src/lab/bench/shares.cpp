#include "bench/shares.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <numeric>
#include <set>

#include "base/cores.h"

namespace pledger::bench {

size_t files_for_wallets() {
  const size_t own_files = 100 + 4 * size_t{usable_cores()};
  return std::max<size_t>(sysconf(_SC_OPEN_MAX), 2 * own_files) - own_files;
}

bool is_served(const cluster::Layout& layout, const std::string& party) {
  return std::ranges::count(layout.addresses().wallet_names, party) > 0 || layout.is_hosted(party);
}

// Each of the first drivers is a host and plays nobody else, so that it can be measured.
// Wallets that are processes of their own listen on one machine, so the last driver plays those.
// With regions, the last ones each play a region's members of a real host.
// If there are other drivers, it plays nobody else, and leaves that machine's cores to them.
// Wallets that will restart get a third of the drivers, so that the others feel only the relays.
Result<std::vector<MemberId>> share_of(const cluster::Layout& layout, const Workload& workload,
                                       const Roster& roster, const PlayOptions& options) {
  const bool has_regions = !options.regions_of_drivers.empty();
  if (has_regions && options.regions_of_drivers.size() != options.drivers)
    return fail("bad_option", "--driver-regions must name a region for each of the --drivers");
  const auto restarted = restarted_parties(
      workload, options.drivers < 3 || has_regions ? 0 : options.restarted_wallets);
  std::vector<MemberId> hosted;
  std::vector<MemberId> served;
  std::vector<MemberId> banks;
  std::vector<MemberId> others;
  for (MemberId party = 0; party < workload.opening.members.size(); ++party) {
    if (std::ranges::count(restarted, party) > 0) continue;
    if (is_served(layout, workload.name_of(party))) {
      (options.drivers > 1 ? served : others).push_back(party);
    } else if (roster.modes[party] == Mode::hosted) {
      hosted.push_back(party);
    } else {
      (options.bank_drivers > 0 && workload.is_bank(party) ? banks : others).push_back(party);
    }
  }
  const size_t for_hosted = hosted.empty() ? 0 : options.host_drivers;
  const size_t for_restarted = restarted.empty() ? 0 : options.drivers / 3;
  std::set<uint32_t> regions_of_served;
  for (const MemberId party : served)
    regions_of_served.insert(has_regions ? options.regions_of_members[party] : 0);
  const size_t for_served = regions_of_served.size();
  const size_t taken = for_hosted + options.bank_drivers + for_restarted + for_served;
  if (taken + (others.empty() ? 0 : 1) > options.drivers) {
    return fail("bad_option", "give more --drivers, since hosts and banks take all of these");
  }
  std::vector<std::vector<MemberId>> shares(options.drivers);
  size_t next = 0;
  const auto share_out = [&](const std::vector<MemberId>& parties, size_t count) -> Result<> {
    std::map<uint32_t, std::vector<size_t>> drivers_in;
    for (const size_t end = next + count; next < end; ++next)
      drivers_in[has_regions ? options.regions_of_drivers[next] : 0].push_back(next);
    std::map<uint32_t, std::vector<MemberId>> parties_in;
    for (const MemberId party : parties)
      parties_in[has_regions ? options.regions_of_members[party] : 0].push_back(party);
    for (const auto& [region, its] : parties_in) {
      const std::vector<size_t>& drivers = drivers_in[region];
      if (drivers.empty()) {
        return fail("bad_option", fmt::format("no driver of the right kind is in the region of {}",
                                              workload.name_of(its.front())));
      }
      for (size_t index = 0;
           std::vector<MemberId> & share : split(its, roster.traffic, drivers.size()))
        shares[drivers[index++]] = std::move(share);
    }
    return {};
  };
  PLEDGER_TRY(share_out(hosted, for_hosted));
  PLEDGER_TRY(share_out(others, options.drivers - taken));
  PLEDGER_TRY(share_out(banks, options.bank_drivers));
  PLEDGER_TRY(share_out(restarted, for_restarted));
  PLEDGER_TRY(share_out(served, for_served));
  return shares.at(options.driver);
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
