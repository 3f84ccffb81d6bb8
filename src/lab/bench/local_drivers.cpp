#include "bench/local_drivers.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "bench/shares.h"
#include "process/process.h"

namespace pledger::bench {
namespace {

namespace fs = std::filesystem;

// A host has as many threads as on the machine that it is meant for.
constexpr uint32_t kLanesOfHost = 8;

// For so many wallets that are not hosted.
uint32_t drivers_needed(const cluster::Layout& layout, size_t wallets, const PlayOptions& options) {
  constexpr size_t kConnectionsToServer = 2;  // Calls and the feed may each have one.
  const cluster::Addresses& addresses = layout.addresses();
  const bool calls_validators = options.direct_feed || addresses.relays.empty();
  const size_t servers =
      addresses.relays.size() + (calls_validators ? addresses.validators.size() : 0);
  const size_t allowed = files_for_wallets();
  const size_t needed = wallets * (kFilesOfStore + kConnectionsToServer * servers);
  const size_t for_served = addresses.wallets.empty() ? 0 : 1;
  if (needed <= allowed) return options.roster.hosted > 0 ? 1 + for_served : 1;
  // Shares have equal traffic, so some have more wallets. Served wallets get a driver to
  // themselves.
  return std::min(wallets, needed * 3 / 2 / allowed + 1 + for_served);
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
      fmt::format("--meet-at={}", options.meet_at),
      fmt::format("--patience={}", options.patience_s)};
  if (options.roster.cores_by_traffic) arguments.emplace_back("--cores-by-traffic");
  if (options.history.owned) arguments.emplace_back("--owned-history");
  if (!options.share_transactions) arguments.emplace_back("--no-sharing");
  if (options.direct_feed) arguments.emplace_back("--direct-feed");
  arguments.insert(arguments.end(), {"--restart-wallets", std::to_string(options.restarted_wallets),
                                     "--restart-at", std::to_string(options.restart_at_s)});
  return arguments;
}

}  // namespace

Result<Played> play_in_enough_processes(const cluster::Cluster& cluster, const Workload& workload,
                                        const fs::path& workload_file, PlayOptions options,
                                        PlayObservers observers) {
  const cluster::Layout& layout = cluster.layout();
  const uint32_t hosts = options.roster.hosted > 0 ? 1 : 0;
  const uint32_t for_lone =
      drivers_needed(layout, workload.opening.members.size() - options.roster.hosted, options);
  options.drivers = hosts + for_lone;
  if (options.drivers == 1) return play(layout, workload, options, observers);

  spdlog::info("playing in {} processes", options.drivers);
  const auto port = net::ReservedPorts::reserve(1);
  PLEDGER_TRY(port);
  options.meet_at = fmt::format("127.0.0.1:{}", port->first());
  if (options.prover_cores > 0) {
    options.prover_cores = std::max(1U, options.prover_cores / options.drivers);
  }
  const auto file_of = [&](uint32_t driver, const char* kind) {
    return layout.folder() / fmt::format("driver-{}.{}", driver, kind);
  };
  // More threads than cores would each be woken for less work.
  const auto options_of = [&](uint32_t driver) {
    PlayOptions its = options;
    its.driver = driver;
    its.lanes = driver < hosts ? kLanesOfHost : (usable_cores() + for_lone - 1) / for_lone;
    return its;
  };
  const uint32_t self = hosts;
  std::vector<fs::path> results;
  std::map<uint32_t, process::Process> others;
  for (uint32_t driver = 0; driver < options.drivers; ++driver) {
    results.push_back(file_of(driver, "jsonl"));
    if (driver == self) continue;
    std::vector<std::string> command = {cluster.program(), "bench",       "play",
                                        "--workload",      workload_file, "--dir",
                                        layout.folder(),   "--results",   results.back()};
    std::ranges::move(arguments_for(options_of(driver)), std::back_inserter(command));
    const auto other =
        process::Process::spawn(command, file_of(driver, "log"), process::Tie::dies_with_us);
    PLEDGER_TRY(other);
    others.emplace(driver, *other);
  }
  observers.check_others = [&]() -> Result<> {
    for (const auto& [driver, other] : others) {
      if (other.is_alive() || exists(results[driver])) continue;
      return fail("driver_failed", fmt::format("driver {} failed. Its log ends:\n{}", driver,
                                               process::end_of_log(file_of(driver, "log"))));
    }
    return {};
  };

  const auto played = play(layout, workload, options_of(self), observers);
  PLEDGER_TRY(played);
  PLEDGER_TRY(write_played(results[self], workload, *played));
  for (const auto& [driver, other] : others)
    other.await_end(std::chrono::steady_clock::time_point::max());
  PLEDGER_TRY(observers.check_others());
  return read_played(results, workload);
}

}  // namespace pledger::bench
