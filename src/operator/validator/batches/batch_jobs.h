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
        signing(context, checks, leader),
        cosigning(context, checks),
        bodies(lasting.store),
        exchange(lasting.exchange),
        spreader(context, bodies, exchange, leader),
        courier(context, cadence, spreader, bodies, exchange, leader) {}

  Cadence cadence;
  ProofChecks& checks;
  Signing signing;
  Cosigning cosigning;
  BodyStore& bodies;
  BodyExchange& exchange;
  Spreader spreader;
  Courier courier;
};

}  // namespace pledger::validator
