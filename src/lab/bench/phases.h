// Where each request's time went.
#pragma once

#include <map>

#include "bench/measures.h"
#include "bench/placement.h"
#include "bench/results.h"

namespace pledger::bench {

// docs/developers/bench.md says what each is. All but the last two add up to the wait.
inline constexpr std::array<std::string_view, 9> kPhaseNames{
    "entry", "core", "proof", "turn", "way", "origin", "answer", "seal", "certificate"};
inline constexpr size_t kPhasesOfWait = 7;

struct Trace {
  size_t request = 0;
  double wait_s = 0;
  std::array<std::optional<double>, kPhaseNames.size()> phases_s;
  std::optional<uint32_t>
      origin;  // None if the wallet saw the seal before any validator's receipt.
};

// Of the requests that a transaction of a driver's own wallet answered. That leaves out repeats.
std::vector<Trace> traces_of(const Workload& workload, const Results& results,
                             const Measures& measures);

// By bank. Each waits for its certified seal, so all of its phases add up to its wait.
std::map<MemberId, std::vector<Trace>> traces_of_acceptances(const Measures& measures);

// As CSV, with a row for each.
Result<> write_traces(const std::filesystem::path& file, std::span<const Trace> traces,
                      const Workload& workload, const Placement& placement);

}  // namespace pledger::bench
