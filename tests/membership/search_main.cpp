// Visits every state of the model within some bounds, and says whether any has lost a commit.
#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <string_view>

#include "model.h"

namespace {

using namespace pledger::model;

// Only 64 bits of each state are kept. Among 100 million, two collide in one search of 3,700.
uint64_t fingerprint_of(const State& state) {
  static_assert(std::has_unique_object_representations_v<State>);
  return std::hash<std::string_view>{}({reinterpret_cast<const char*>(&state), sizeof state});
}

int search(const Bounds& bounds, size_t most_states) {
  std::vector<State> unvisited{first_state(bounds)};
  absl::flat_hash_set<uint64_t> seen{fingerprint_of(unvisited.front())};
  size_t changed = 0;
  while (!unvisited.empty() && seen.size() < most_states) {
    const State state = unvisited.back();
    unvisited.pop_back();
    if (state.has_lost_a_commit) {
      fmt::print("a commit is lost, within {} states\n", seen.size());
      return 1;
    }
    changed += state.entries[state.committed].phase == 2 * (bounds.sets.size() - 1);
    for_each_successor(bounds, state, [&](const State& next) {
      if (seen.insert(fingerprint_of(next)).second) unvisited.push_back(next);
    });
  }
  if (!unvisited.empty() || changed == 0) {
    fmt::print("not finished, or no change completed, in {} states\n", seen.size());
    return 2;
  }
  fmt::print("no commit is lost in any of {} states; in {} the last set has committed\n",
             seen.size(), changed);
  return 0;
}

Nodes nodes_of(const std::string& letters) {
  Nodes nodes = 0;
  for (const char letter : letters) nodes |= 1 << (letter - 'A');
  return nodes;
}

}  // namespace

int main(int argc, char** argv) {
  Bounds bounds{.terms = 2, .restarts = 1, .entries = 4};
  std::vector<std::string> sets;
  size_t most_states = 100'000'000;
  CLI::App app("Searches a model of changing the voters for a lost commit");
  app.option_defaults()->always_capture_default();
  const auto is_set = [](const std::string& set) {
    return !set.empty() && set.find_first_not_of("ABCDEF") == std::string::npos
               ? ""
               : "use the letters A to F";
  };
  app.add_option("sets", sets, "The voters in turn, such as ABCD ABC. A leads at first")
      ->required()
      ->check(is_set);
  app.add_option("--terms", bounds.terms)->check(CLI::Range(1, 9));
  app.add_option("--restarts", bounds.restarts, "Each on its own disk, an old one or an empty one")
      ->check(CLI::Range(0, 9));
  app.add_option("--entries", bounds.entries)->check(CLI::Range(size_t{1}, kMaxEntries));
  app.add_option("--most-states", most_states);
  app.add_flag("--one-entry", bounds.changes_in_one_entry,
               "Change as Raft does, with no joint step");
  app.add_flag("--any-image", bounds.counts_old_disks_in_last_set,
               "Old disks need be a minority only of the last set, once it has committed");
  app.add_flag("--no-witnesses", bounds.ends_change_at_commit,
               "End a change once it has committed, whichever old voters have missed it");
  app.add_flag("--late-faults", bounds.has_late_faults,
               "No fault until the last set has committed");
  app.add_option("--old-disks", bounds.old_disks, "The bound, besides the blank ones");
  app.add_option("--then", bounds.later_old_disks, "A leader may change the bound to this");
  app.add_flag("--hasty", bounds.raises_at_commit, "Rely on a higher bound once it has committed");
  CLI11_PARSE(app, argc, argv);
  for (const std::string& set : sets) bounds.sets.push_back(nodes_of(set));
  return search(bounds, most_states);
}
