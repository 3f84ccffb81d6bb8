// The true seals from which the archive_object fuzzer's first inputs are made.
#pragma once

#include "archive/objects.h"
#include "ledger/sample.h"
#include "rivals_set.h"

namespace pledger::fuzz {

// Seals 2 and 3, with the certificate of the last.
inline chain::Run true_run() {
  ledger::sample::Chain chain;
  chain.submit(ledger::sample::transaction(1, chain.anchor()));
  chain.seal();
  chain.submit(ledger::sample::transaction(2, chain.anchor()));
  chain.seal();
  const ledger::SealVote vote{.number = 3, .hash = hash_of(chain.seals.back().header)};
  const crypto::Signature signature = only_signer().sign(hash_of(set_of_one()->ledger(), vote));
  return {{chain.seals[1].files, chain.seals[2].files},
          ledger::Certificate{vote, {{0, signature}}}};
}

}  // namespace pledger::fuzz
