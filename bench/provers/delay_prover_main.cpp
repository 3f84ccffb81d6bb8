// `delay_prover prover.toml` is `pledger prover run` with the benchmark's `delay` prover. It makes
// the same proofs and waits out their second, so one machine can stand for hundreds of cores.
#include <fmt/format.h>
#include <unistd.h>

#include <thread>

#include "contracts/pool/rules/witness_codec.h"
#include "provers/worker.h"

namespace pledger::provers {
namespace {

class DelayProver final : public proof::Prover {
 public:
  Result<ledger::Proof> prove(const ledger::LedgerId& ledger, const ledger::Statement& statement,
                              const proof::Witness& witness) const override {
    const auto due = std::chrono::steady_clock::now() + proof::kProvingCost;
    Result<ledger::Proof> proof =
        proof::MockProver(proof::CpuCost{}).prove(ledger, statement, witness);
    std::this_thread::sleep_until(due);
    return proof;
  }
};

Result<> serve(const std::filesystem::path& settings) {
  const Result<Config> config = config::load<Config>(settings);
  PLEDGER_TRY(config);
  const auto worker = Worker::start(*config, pool::decode_witness,
                                    {std::make_shared<DelayProver>(), config->cores});
  PLEDGER_TRY(worker);
  ::pause();
  return {};
}

}  // namespace
}  // namespace pledger::provers

int main(int argc, char** argv) {
  const auto served = pledger::provers::serve(argc == 2 ? argv[1] : "prover.toml");
  if (!served) fmt::print(stderr, "{}\n", served.error().message);
  return served ? 0 : 1;
}
