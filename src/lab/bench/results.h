// The results file of docs/developers/bench.md.
#pragma once

#include "bench/workload.h"

namespace pledger::bench {

enum class Outcome : uint8_t { committed, refused, conflict };
std::string_view to_string(Outcome outcome);

struct Answered {
  Outcome outcome{};
  double entered_s = 0;
  double answered_s = 0;
};

struct Closing {
  Amount limit;
  Amount drawn;
  pool::Balances returned{};  // The room and cash that banks had sent back by then.
  bool operator==(const Closing&) const = default;
};

struct Results {
  std::vector<std::optional<Answered>> answers;  // One for each of the workload's requests.
  std::vector<std::optional<Closing>> closings;  // By member id; of exporters only.

  explicit Results(const Workload& workload)
      : answers(workload.requests.size()), closings(workload.opening.members.size()) {}
};

Result<> write_results(const std::filesystem::path& file, const Workload& workload,
                       const Results& results);

// Joins the files of several drivers. Lines with one party and ref are in the workload's order.
Result<Results> read_results(std::span<const std::filesystem::path> files,
                             const Workload& workload);

}  // namespace pledger::bench
