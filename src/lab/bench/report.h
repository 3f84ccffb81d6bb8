#pragma once

#include "bench/regional_report.h"

namespace pledger::bench {

// The count, p50, p99 and maximum of some values, which are multiplied by `scale`.
std::string describe_spread(std::vector<double> values, double scale, std::string_view unit,
                            std::string_view after_count = "");

// Prints the rates and waits, with a line for each `step_s` seconds if that is not 0. Then checks
// every answer, and fails if one is wrong or missing.
Result<> report(const Workload& workload, const Results& results, const Measures& measures,
                double step_s, const std::optional<Regional>& regional = {});

}  // namespace pledger::bench
