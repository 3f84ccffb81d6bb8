#include "bench/local_drivers.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/cores.h"
#include "process/process.h"

namespace pledger::bench {
namespace {

namespace fs = std::filesystem;

uint32_t drivers_needed(const cluster::Layout& layout, size_t wallets, bool direct_feed) {
  constexpr size_t kFilesOfStore = 5;         // The store and its log, twice each, and the mark.
  constexpr size_t kConnectionsToServer = 2;  // Calls and the feed may each have one.
  const size_t own_files = 100 + 4 * size_t{usable_cores()};

  const cluster::Addresses& addresses = layout.addresses();
  const bool calls_validators = direct_feed || addresses.relays.empty();
  const size_t servers =
      addresses.relays.size() + (calls_validators ? addresses.validators.size() : 0);
  const size_t allowed = std::max<size_t>(sysconf(_SC_OPEN_MAX), 2 * own_files) - own_files;
  const size_t needed = wallets * (kFilesOfStore + kConnectionsToServer * servers);
  if (needed <= allowed) return 1;
  // Shares have equal traffic, so some have more wallets. Served wallets get a driver to
  // themselves.
  return std::min(wallets, needed * 3 / 2 / allowed + 1 + (addresses.wallets.empty() ? 0 : 1));
}

std::vector<std::string> arguments_for(const PlayOptions& options) {
  std::vector<std::string> arguments = {
      fmt::format("--prover={}", options.delay_prover ? "delay" : "cpu"),
      fmt::format("--prover-cores={}", options.prover_cores),
      fmt::format("--wallet-cores={}", options.wallet_cores),
      fmt::format("--bank-cores={}", options.bank_cores),
      fmt::format("--history-notes={}", options.history.notes),
      fmt::format("--history-spread={}", options.history.spread),
      fmt::format("--drivers={}", options.drivers),
      fmt::format("--meet-at={}", options.meet_at),
      fmt::format("--patience={}", options.patience_s)};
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
                                        const PlayObservers& observers) {
  const cluster::Layout& layout = cluster.layout();
  options.drivers = drivers_needed(layout, workload.opening.members.size(), options.direct_feed);
  if (options.drivers == 1) return play(layout, workload, options, observers);

  spdlog::info("playing in {} processes, since one may not open enough files", options.drivers);
  const auto port = net::ReservedPorts::reserve(1);
  PLEDGER_TRY(port);
  options.meet_at = fmt::format("127.0.0.1:{}", port->first());
  if (options.prover_cores > 0) {
    options.prover_cores = std::max(1U, options.prover_cores / options.drivers);
  }
  const auto file_of = [&](uint32_t driver, const char* kind) {
    return layout.folder() / fmt::format("driver-{}.{}", driver, kind);
  };
  std::vector<fs::path> results{file_of(0, "jsonl")};
  std::vector<process::Process> others;
  for (uint32_t driver = 1; driver < options.drivers; ++driver) {
    std::vector<std::string> command = {cluster.program(),
                                        "bench",
                                        "play",
                                        "--workload",
                                        workload_file,
                                        "--dir",
                                        layout.folder(),
                                        "--results",
                                        results.emplace_back(file_of(driver, "jsonl")),
                                        "--driver",
                                        std::to_string(driver)};
    std::ranges::move(arguments_for(options), std::back_inserter(command));
    const auto other =
        process::Process::spawn(command, file_of(driver, "log"), process::Tie::dies_with_us);
    PLEDGER_TRY(other);
    others.push_back(*other);
  }

  const auto played = play(layout, workload, options, observers);
  PLEDGER_TRY(played);
  PLEDGER_TRY(write_played(results.front(), workload, *played));
  for (uint32_t driver = 1; driver < options.drivers; ++driver) {
    others[driver - 1].await_end(std::chrono::steady_clock::time_point::max());
    if (exists(results[driver])) continue;
    return fail("driver_failed", fmt::format("driver {} failed. Its log ends:\n{}", driver,
                                             process::end_of_log(file_of(driver, "log"))));
  }
  return read_played(results, workload);
}

}  // namespace pledger::bench
