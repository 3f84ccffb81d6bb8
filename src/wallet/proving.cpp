#include "wallet/proving.h"

namespace pledger::wallet {

void PooledProving::prove(pool::State::Ptr state, pool::Built built,
                          Callback<Result<ledger::Transaction>> done) {
  offload(
      workers_, loop_,
      [&prover = prover_, state = std::move(state), built = std::move(built)] {
        return pool::prove(prover, *state, built);
      },
      [&loop = loop_, due = loop_.now() + least_time_,
       done = std::move(done)](Result<ledger::Transaction> proved) mutable {
        if (due <= loop.now()) return done(std::move(proved));
        loop.after(due - loop.now(),
                   [done = std::move(done), proved = std::move(proved)]() mutable {
                     done(std::move(proved));
                   });
      });
}

}  // namespace pledger::wallet
