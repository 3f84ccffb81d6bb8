#pragma once

#include "validator/batches/cosigning.h"
#include "validator/batches/courier.h"
#include "validator/batches/signing.h"

namespace pledger::validator {

// One replica's jobs that have batches verified and signed, and that pass their bodies around.
struct BatchJobs {
  BatchJobs(Context& context, const KnownLeader& leader, Callback<BodyId> on_held)
      : cadence(context),
        checks(context),
        signer_choice(context),
        signing(context, checks, signer_choice, leader),
        cosigning(context, checks),
        exchange(context, bodies, checks, std::move(on_held)),
        courier(context, cadence, signer_choice, bodies, exchange, leader) {}

  Cadence cadence;
  ProofChecks checks;
  SignerChoice signer_choice;
  Signing signing;
  Cosigning cosigning;
  BodyStore bodies;
  BodyExchange exchange;
  Courier courier;
};

}  // namespace pledger::validator
