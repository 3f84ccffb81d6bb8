#pragma once

#include "validator/batches/cosigning.h"
#include "validator/batches/courier.h"
#include "validator/batches/signing.h"

namespace pledger::validator {

// The jobs that check and hold bodies. Entries of the log need them, so they outlast a replica.
struct BodyJobs {
  BodyJobs(Context& context, Callback<BodyId> on_held)
      : checks(context), exchange(context, store, checks, std::move(on_held)) {}

  ProofChecks checks;
  BodyStore store;
  BodyExchange exchange;
};

// One replica's jobs that have batches verified and signed, and that pass their bodies around.
struct BatchJobs {
  BatchJobs(Context& context, BodyJobs& lasting, const KnownLeader& leader)
      : cadence(context),
        checks(lasting.checks),
        signer_choice(context),
        signing(context, checks, signer_choice, leader),
        cosigning(context, checks),
        bodies(lasting.store),
        exchange(lasting.exchange),
        courier(context, cadence, signer_choice, bodies, exchange, leader) {}

  Cadence cadence;
  ProofChecks& checks;
  SignerChoice signer_choice;
  Signing signing;
  Cosigning cosigning;
  BodyStore& bodies;
  BodyExchange& exchange;
  Courier courier;
};

}  // namespace pledger::validator
