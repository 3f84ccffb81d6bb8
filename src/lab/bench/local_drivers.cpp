#include "bench/local_drivers.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "bench/shares.h"

namespace pledger::bench {
namespace {

namespace fs = std::filesystem;

// For so many wallets that are not hosted.
uint32_t drivers_needed(const cluster::Layout& layout, size_t wallets, const PlayOptions& options) {
  const cluster::Addresses& addresses = layout.addresses();
  const bool calls_validators = options.direct_feed || addresses.relays.empty();
  const size_t servers =
      addresses.relays.size() + (calls_validators ? addresses.validators.size() : 0);
  const size_t for_served = addresses.wallets.empty() && addresses.hosts.empty() ? 0 : 1;
  const size_t drivers = drivers_for(wallets, servers);
  if (drivers == 1 && options.roster.hosted == 0) return 1;
  // Served wallets get a driver to themselves.
  return drivers == 1 ? 1 + for_served : std::min(wallets, drivers + for_served);
}

std::vector<std::string> arguments_for(const PlayOptions& options) {
  std::vector<std::string> arguments = {
      fmt::format("--prover={}", options.delay_prover ? "delay" : "cpu"),
      fmt::format("--prover-cores={}", options.prover_cores),
      fmt::format("--wallet-cores={}", options.roster.wallet_cores),
      fmt::format("--bank-cores={}", options.roster.bank_cores),
      fmt::format("--hosted={}", options.roster.hosted),
      fmt::format("--light={}", options.roster.light),
      fmt::format("--asleep={}", options.roster.asleep),
      fmt::format("--wallet-mbit={}", options.wallet_mbit),
      fmt::format("--driver={}", options.driver),
      fmt::format("--lanes={}", options.lanes),
      fmt::format("--history-notes={}", options.history.notes),
      fmt::format("--history-spread={}", options.history.spread),
      fmt::format("--drivers={}", options.drivers),
      fmt::format("--host-drivers={}", options.host_drivers),
      fmt::format("--cpu-prover-wallets={}", options.cpu_prover_wallets),
      fmt::format("--meet-at={}", options.meet_at),
      fmt::format("--patience={}", options.patience_s)};
  if (options.roster.cores_by_traffic) arguments.emplace_back("--cores-by-traffic");
  if (options.history.owned) arguments.emplace_back("--owned-history");
  if (!options.share_transactions) arguments.emplace_back("--no-sharing");
  if (options.is_guest) arguments.emplace_back("--guest");
  if (options.direct_feed) arguments.emplace_back("--direct-feed");
  arguments.insert(arguments.end(), {"--restart-wallets", std::to_string(options.restarted_wallets),
                                     "--restart-at", std::to_string(options.restart_at_s)});
  return arguments;
}

}  // namespace

size_t drivers_for(size_t wallets, size_t servers) {
  constexpr size_t kConnectionsToServer = 2;  // Calls and the feed may each have one.
  const size_t allowed = files_for_wallets();
  const size_t needed = wallets * (kFilesOfStore + kConnectionsToServer * servers);
  // Shares have equal traffic, so some have more wallets.
  return needed <= allowed ? 1 : std::min(wallets, needed * 3 / 2 / allowed + 1);
}

uint32_t share_of_cores(const PlayOptions& options) {
  return options.prover_cores == 0 ? 0 : std::max(1U, options.prover_cores / options.drivers);
}

fs::path OtherDrivers::file_of(uint32_t driver, const char* kind) const {
  return cluster_.layout().folder() / fmt::format("driver-{}.{}", driver, kind);
}

Result<> OtherDrivers::spawn(const PlayOptions& options, std::vector<std::string> prefix,
                             std::span<const std::string> more) {
  std::vector<std::string> command = std::move(prefix);
  command.insert(command.end(),
                 {cluster_.program(), "bench", "play", "--workload", workload_file_, "--dir",
                  cluster_.layout().folder(), "--results", results_of(options.driver)});
  std::ranges::move(arguments_for(options), std::back_inserter(command));
  command.insert(command.end(), more.begin(), more.end());
  return process::Process::spawn(command, file_of(options.driver, "log"),
                                 process::Tie::dies_with_us)
      .map([&](const process::Process& process) { processes_.emplace(options.driver, process); });
}

Result<> OtherDrivers::check() const {
  for (const auto& [driver, process] : processes_) {
    if (process.is_alive() || exists(results_of(driver))) continue;
    return fail("driver_failed", fmt::format("driver {} failed. Its log ends:\n{}", driver,
                                             process::end_of_log(file_of(driver, "log"))));
  }
  return {};
}

Result<Played> OtherDrivers::gather(const Workload& workload, uint32_t drivers) const {
  for (const auto& [driver, process] : processes_)
    process.await_end(std::chrono::steady_clock::time_point::max());
  PLEDGER_TRY(check());
  std::vector<fs::path> results;
  while (results.size() < drivers) results.push_back(results_of(results.size()));
  return read_played(results, workload);
}

Result<Played> play_in_enough_processes(const cluster::Cluster& cluster, const Workload& workload,
                                        const fs::path& workload_file, PlayOptions options,
                                        PlayObservers observers) {
  const cluster::Layout& layout = cluster.layout();
  const uint32_t hosts = options.roster.hosted > 0 && layout.addresses().hosts.empty() ? 1 : 0;
  const uint32_t for_lone =
      drivers_needed(layout, workload.opening.members.size() - options.roster.hosted, options);
  options.drivers = hosts + for_lone;
  if (options.drivers == 1) return play(layout, workload, options, observers);

  spdlog::info("playing in {} processes", options.drivers);
  const auto port = net::ReservedPorts::reserve(1);
  PLEDGER_TRY(port);
  options.meet_at = fmt::format("127.0.0.1:{}", port->first());
  options.prover_cores = share_of_cores(options);
  const uint32_t self = hosts;
  // More threads than cores would each be woken for less work.
  const auto options_of = [&](uint32_t driver) {
    PlayOptions its = options;
    its.driver = driver;
    if (driver != self) its.cpu_prover_wallets = 0;
    its.lanes = driver < hosts ? kLanesOfHost : (usable_cores() + for_lone - 1) / for_lone;
    return its;
  };
  OtherDrivers others(cluster, workload_file);
  for (uint32_t driver = 0; driver < options.drivers; ++driver) {
    if (driver != self) PLEDGER_TRY(others.spawn(options_of(driver)));
  }
  observers.check_others = [&] { return others.check(); };

  const auto played = play(layout, workload, options_of(self), observers);
  PLEDGER_TRY(played);
  PLEDGER_TRY(write_played(others.results_of(self), workload, *played));
  return others.gather(workload, options.drivers);
}

}  // namespace pledger::bench
