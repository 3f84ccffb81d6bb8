// The verbs that make test ledgers. Only `pledger-lab` links them.
#pragma once

#include "cli/verbs.h"

namespace pledger::cli {

void add_age_verb(CLI::App& app);
void add_bench_verb(CLI::App& app);
void add_cluster_verb(CLI::App& app);
void add_demo_verb(CLI::App& app);

}  // namespace pledger::cli
