#include <fmt/format.h>

#include "cli/stop_signal.h"
#include "cli/verbs.h"
#include "contracts/pool/rules/witness_codec.h"
#include "provers/pinning.h"
#include "provers/worker.h"

namespace pledger::cli {
namespace {

Result<> run_prover(const std::filesystem::path& file) {
  const auto config = config::load<provers::Config>(file);
  PLEDGER_TRY(config);
  const StopSignal stop;
  const auto worker = provers::Worker::start(*config, pool::decode_witness);
  PLEDGER_TRY(worker);
  stop.wait();
  return {};
}

Result<> make_prover_key(const std::filesystem::path& file) {
  return provers::make_key(file).map([&](const std::filesystem::path& certificate) {
    fmt::print("Keep {} on this machine, and give {} to the other end.\n", file.string(),
               certificate.string());
  });
}

}  // namespace

void add_prover_verb(CLI::App& app) {
  auto file = std::make_shared<std::filesystem::path>();
  CLI::App* verb =
      app.add_subcommand("prover", "Make a wallet's proofs on another of its party's machines");
  CLI::App* run = verb->require_subcommand(1)->add_subcommand("run", "Run a worker");
  run->add_option("--config", *file, "prover.toml")->required();
  on_run(*run, [file] { return run_prover(*file); });
  CLI::App* key =
      verb->add_subcommand("key", "Make the key by which a wallet or a worker is known");
  key->add_option("file", *file, "For the key, such as prover.pem")->required();
  on_run(*key, [file] { return make_prover_key(*file); });
}

}  // namespace pledger::cli
