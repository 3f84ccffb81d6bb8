// Runs many seeds in child processes, so that one that aborts or hangs is reported and no more.
#pragma once

#include <cstdint>
#include <string>

namespace pledger::sim {

struct Range {
  uint64_t first = 0;
  uint64_t last = 0;

  uint64_t size() const { return last - first + 1; }
};

struct Sweep {
  Range validators;  // A seed's number picks one of these sizes.
  Range seeds;
  unsigned processes = 1;
  bool is_traced = false;
  bool stops_at_first = false;
  bool has_liar = false;
  bool has_light_wallets = false;
  bool has_loans = false;
  bool has_archive = false;
  std::string regions = {};  // The file that Distances::use was given, if any.
};

// Prints each violation and the totals. Returns how many seeds failed.
uint64_t run(const Sweep& sweep);

}  // namespace pledger::sim
