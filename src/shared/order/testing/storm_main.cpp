// order_sim VOTERS FIRST_SEED LAST_SEED [SPARES] [copies|bounds] [shared]: long runs of the
// consensus core's own simulator. With `copies`, frozen machines are replaced and then wake. With
// `bounds`, the bound on old disks changes. With `shared`, followers find commits early.
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "order/testing/storm.h"

int main(int argc, char** argv) {
  uint32_t voters = 0;
  uint64_t first = 0;
  uint64_t last = 0;
  uint32_t spares = 0;
  using pledger::order::testing::Acks;
  const bool shares = std::string_view(argv[argc - 1]) == "shared";
  if (shares) --argc;
  using pledger::order::testing::Copies;
  const Copies copies = std::string_view(argv[argc - 1]) == "copies" ? Copies::two : Copies::one;
  using pledger::order::testing::OldDisks;
  const bool changes_bound = argc == 5 && std::string_view(argv[4]) == "bounds";
  const OldDisks old_disks = changes_bound ? OldDisks::changing : OldDisks::largest_minority;
  if (copies == Copies::two || changes_bound) --argc;
  if (argc < 4 || argc > 5 || (argc == 5 && !absl::SimpleAtoi(argv[4], &spares)) || spares > 1000 ||
      !absl::SimpleAtoi(argv[1], &voters) || voters < 1 || voters > 1000 ||
      !absl::SimpleAtoi(argv[2], &first) || !absl::SimpleAtoi(argv[3], &last)) {
    fmt::print(stderr,
               "usage: order_sim VOTERS FIRST_SEED LAST_SEED [SPARES] [copies|bounds] [shared]\n");
    return 2;
  }
  pledger::order::testing::StormReport total;
  size_t failed = 0;
  for (uint64_t seed = first; seed <= last; ++seed) {
    const auto report = pledger::order::testing::run_storm(
        voters, seed, spares, copies, old_disks, shares ? Acks::shared : Acks::to_the_leader);
    for (const auto& promise : report.broken) fmt::print("seed {} broke: {}\n", seed, promise);
    failed += !report.broken.empty();
    total.commits += report.commits;
    total.early_commits += report.early_commits;
    total.reads += report.reads;
    total.changes += report.changes;
    total.terms += report.terms;
  }
  fmt::print("{} seeds failed; {} commits, {} of them early, {} reads, {} terms, {} changes\n",
             failed, total.commits, total.early_commits, total.reads, total.terms, total.changes);
  return failed == 0 ? 0 : 1;
}
