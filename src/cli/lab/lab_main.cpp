// The program for test machines. It has every verb, and its wallets take any `proving_ms`.
#include "cli/lab/verbs.h"

int main(int argc, char** argv) {
  const auto add_lab_verbs = [](CLI::App& app) {
    pledger::cli::add_age_verb(app);
    pledger::cli::add_bench_verb(app);
    pledger::cli::add_cluster_verb(app);
    pledger::cli::add_demo_verb(app);
  };
  return pledger::cli::run_program(argc, argv, add_lab_verbs, [](auto& /*config*/) {});
}
