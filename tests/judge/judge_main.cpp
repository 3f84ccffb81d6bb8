// Plays seeded histories, each in a process of its own so that a crash is a result like any other.
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>

#include "judge/play.h"
#include "judge/steps.h"
#include "judge/world.h"

namespace pledger::reference {
namespace {

using nlohmann::json;

constexpr unsigned kMostSecondsForAHistory = 300;
constexpr size_t kMostReportBytes = 1 << 20;

// How much of each kind a history had, so that a sweep shows what it tried.
json counts_of(const Script& script, const Record& record) {
  std::map<std::string, size_t> counts{{"second copies", script.copies() - 1}};
  for (const Act& act : script.acts) {
    counts["restarts"] += act.verb == Verb::restart;
    counts["images"] += act.verb == Verb::put_back;
  }
  for (const Step& step : steps_of(record)) {
    const Operation operation = step.deed.operation;
    counts["cuts and stops"] += operation == Operation::cut || operation == Operation::stop;
    if (step.entry == nullptr) continue;
    ++counts[std::string(to_string(step.outcome))];
    counts["pairs"] += step.deed.is_pair;
    counts["rows"] += step.entry->is_row;
    counts["lost races"] +=
        step.outcome == Outcome::committed && !step.first->before.objections(step.deed).empty();
  }
  return counts;
}

json play_apart(const Script& script) {
  static auto* const shared = static_cast<char*>(
      mmap(nullptr, kMostReportBytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  PLEDGER_CHECK(shared != MAP_FAILED);
  std::fflush(stdout);
  const pid_t child = fork();
  PLEDGER_CHECK(child >= 0);
  if (child == 0) {
    alarm(kMostSecondsForAHistory);
    Record record;
    const Broken broken = play(script, record).value_or(Broken{});
    const json report{{"promise", broken.promise},
                      {"detail", broken.detail},
                      {"story", story_of(script, record)},
                      {"counts", counts_of(script, record)}};
    std::snprintf(shared, kMostReportBytes, "%s", report.dump().c_str());
    _exit(0);
  }
  int status = 0;
  PLEDGER_CHECK(waitpid(child, &status, 0) == child);
  if (status == 0) return json::parse(shared);
  std::string acts;
  for (const Act& act : script.acts) {
    acts += fmt::format("  +{:.3f} {}\n", act.pause.count() / 1e6, to_string(act));
  }
  return {{"promise", "no_crash"},
          {"detail", fmt::format("it ended with wait status {}", status)},
          {"story", acts},
          {"counts", json::object()}};
}

std::vector<Script> simpler_than(const Script& script) {
  std::vector<Script> all;
  for (size_t index = script.acts.size(); index-- > 0;) {
    std::vector<Act>& acts = all.emplace_back(script).acts;
    acts.erase(acts.begin() + index);
  }
  for (size_t index = 0; index < script.acts.size(); ++index) {
    const Act& act = script.acts[index];
    for (size_t row = 0; row < act.orders.size() && act.orders.size() > 1; ++row) {
      std::vector<Order>& rows = all.emplace_back(script).acts[index].orders;
      rows.erase(rows.begin() + row);
    }
    if (act.pause > Duration{}) all.emplace_back(script).acts[index].pause = {};
    if (act.copy > 0) all.emplace_back(script).acts[index].copy = 0;
  }
  if (script.approval_above) all.emplace_back(script).approval_above.reset();
  if (script.longest_delay > Duration{}) all.emplace_back(script).longest_delay = {};
  if (script.disk_time > Duration{}) all.emplace_back(script).disk_time = {};
  return all;
}

Script shrunk(Script script, const std::string& promise) {
  std::vector<Script> candidates = simpler_than(script);
  for (size_t index = 0, in_vain = 0; in_vain < candidates.size();) {
    const Script& candidate = candidates[index % candidates.size()];
    if (play_apart(candidate)["promise"] == promise) {
      script = candidate;
      candidates = simpler_than(script);
      in_vain = 0;
    } else {
      ++index;
      ++in_vain;
    }
  }
  return script;
}

// Makes what a process needs only once, such as the reader's patterns, ahead of any fork.
void warm_up() {
  const Act upload{Verb::upload,
                   {{Operation::draw, "AZ7", {1'000}}, {Operation::pay, "BZ7", {2'000}, 1, true}},
                   0,
                   kClerks[0],
                   "first.csv"};
  Record record;
  PLEDGER_CHECK(!play({.acts = {upload}}, record));
}

struct Sweep {
  uint64_t first = 1;
  uint64_t count = 1;
  Script (*write)(uint64_t seed) = random_script;
  bool is_format_3 = false;
  bool shrinks = false;
  bool tells = false;
};

size_t count_failures(const Sweep& sweep) {
  warm_up();
  std::map<std::string, size_t> totals;
  size_t failures = 0;
  for (uint64_t seed = sweep.first; seed < sweep.first + sweep.count; ++seed) {
    Script script = sweep.write(seed);
    if (sweep.is_format_3) script.format = ledger::Format::v3;
    genesis_of(script);  // Once, and not in each child.
    json report = play_apart(script);
    for (const auto& [name, count] : report["counts"].items()) totals[name] += count.get<size_t>();
    const std::string promise = report["promise"];
    if (!promise.empty()) {
      ++failures;
      if (sweep.shrinks) report = play_apart(shrunk(script, promise));
      fmt::print("seed {} broke {}: {}\n", seed, promise, report["detail"].get<std::string>());
    }
    if (sweep.tells || (sweep.shrinks && !promise.empty())) {
      fmt::print("{}\n", report["story"].get<std::string>());
    }
  }
  fmt::print("{}\n{} histories, {} with a broken promise\n", json(totals).dump(), sweep.count,
             failures);
  return failures;
}

}  // namespace
}  // namespace pledger::reference

int main(int argc, char** argv) {
  pledger::reference::Sweep sweep;
  CLI::App app("Plays random histories against a real wallet, and holds it to the model.");
  app.add_option("first", sweep.first, "The first seed")->required();
  app.add_option("count", sweep.count, "How many seeds to play (1)");
  app.add_flag_callback(
      "--races", [&] { sweep.write = pledger::reference::random_races; },
      "Play histories that are all races on one line");
  app.add_flag_callback(
      "--passes", [&] { sweep.write = pledger::reference::random_passes; },
      "Play histories in which others take the balance of one clerk's requests");
  app.add_flag_callback(
      "--overtakes", [&] { sweep.write = pledger::reference::random_overtakes; },
      "Play histories in which something comes between a busy clerk's transactions");
  app.add_flag_callback(
      "--refusals", [&] { sweep.write = pledger::reference::random_refusals; },
      "Play histories in which a clerk's transactions pass its refusals");
  app.add_flag_callback(
      "--retries", [&] { sweep.write = pledger::reference::random_retries; },
      "Play histories in which one copy repays a returned payment that another offers again");
  app.add_flag_callback(
      "--invoices", [&] { sweep.write = pledger::reference::random_invoices; },
      "Play one clerk's retries twice, with and without waiting for each answer");
  app.add_flag_callback(
      "--repayments", [&] { sweep.write = pledger::reference::random_repayments; },
      "Play histories in which one invoice comes back and is repaid again and again");
  app.add_flag_callback(
      "--grants", [&] { sweep.write = pledger::reference::random_grants; },
      "Play a busy clerk at a full limit, beside a stream of grants");
  app.add_flag_callback(
      "--switches", [&] { sweep.write = pledger::reference::random_switches; },
      "Play histories in which two copies stop and resume one line");
  app.add_flag("--format-3", sweep.is_format_3, "Play on a ledger that has not switched to 4");
  app.add_flag("--shrink", sweep.shrinks, "Cut each failing history down, and print it");
  app.add_flag("--tell", sweep.tells, "Print each history, and the wallet's log");
  CLI11_PARSE(app, argc, argv);
  if (!sweep.tells) spdlog::set_level(spdlog::level::off);
  return count_failures(sweep) == 0 ? 0 : 1;
}
