#include "provers/worker.h"

#include <spdlog/spdlog.h>

#include "provers/pinning.h"

namespace pledger::provers {
namespace {

// Two copies of a wallet may each fill the cores. A job that waited longer would be given up.
constexpr size_t kMostJobsForCore = 2;

net::HttpReply reply_with(const auto& value) {
  return net::make_reply(200, "application/octet-stream", as_text(encode(value)));
}

}  // namespace

config::Settings settings_of(Config& config) {
  return {
      {"listen", &config.listen, "Where the party's wallets reach this worker."},
      {"key", &config.key, "This worker's key, from `pledger prover key`."},
      {"wallets", &config.wallets, "The certificates of the wallets' prover keys, in one file."},
      {"cores", &config.cores, "How many proofs to make at once. 0 means one for each core."}};
}

Worker::Worker(const Config& config, WitnessReader read_witness, const Machine& machine)
    : read_witness_(read_witness),
      prover_(machine.prover),
      cores_(config.cores > 0 ? std::min(config.cores, machine.cores) : machine.cores),
      pool_("prover", cores_) {}

Result<std::unique_ptr<Worker>> Worker::start(const Config& config, WitnessReader read_witness,
                                              const Machine& machine) {
  const Result<net::Tls> tls = read_pinned_tls(config.key, config.wallets);
  PLEDGER_TRY(tls);
  std::unique_ptr<Worker> worker(new Worker(config, read_witness, machine));
  auto server = net::HttpServer::open({.listen = config.listen, .tls = *tls},
                                      std::bind_front(&Worker::serve, worker.get()));
  PLEDGER_TRY(server);
  worker->server_ = std::move(*server);
  spdlog::info("making up to {} proofs at once, on port {}", worker->cores_, worker->port());
  return worker;
}

void Worker::serve(net::HttpRequest request, const net::Responder& responder) {
  if (request.method == "GET" && request.target == kCoresPath)
    return responder.send(reply_with(cores_));
  if (request.method != "POST" || request.target != kProofsPath) {
    return responder.send(net::error_reply(404, "not_found", "a prover has no such route"));
  }
  if (++jobs_ > kMostJobsForCore * cores_) {
    --jobs_;
    return responder.send(net::error_reply(503, "busy", "every core has work waiting"));
  }
  pool_.run([this, job = std::move(request.body), responder] {
    const Result<ledger::Proof> proof = responder.is_open()
                                            ? prove_job(*prover_, read_witness_, job)
                                            : fail("gone", "the wallet has hung up");
    --jobs_;
    responder.send(proof ? reply_with(*proof)
                         : net::error_reply(422, proof.error().code, proof.error().message));
  });
}

}  // namespace pledger::provers
