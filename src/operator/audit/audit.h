// Checks stored ledgers from the genesis on, trusting nothing that validators derived.
#pragma once

#include <functional>

#include "audit/judge.h"
#include "audit/sources.h"
#include "chain/source.h"
#include "ledger/certificate.h"
#include "ledger/genesis.h"
#include "proof/proof.h"

namespace pledger::audit {

struct Report : Counts {
  ledger::SealNumber seals = 0;
  ledger::SealHash digest;     // Of the last seal, and so of the whole state.
  ledger::SealVote certified;  // The newest seal that is final. Number zero for none.
  std::vector<ledger::SealNumber> seals_in_copy;
  uint64_t coded_segments = 0;
  std::vector<uint64_t> shards_lacking_in_copy;  // Missing or damaged.
};

using Progress = std::function<void(ledger::SealNumber done, ledger::SealNumber total)>;

// Judges every record again in a fresh ledger, verifies every proof on all cores, checks the acts,
// and requires each seal to come out the same, byte for byte, in every copy that reaches it. It
// checks each copy's newest certificate. A fork, or else the first fault, is the error. `scratch`
// is an empty disk for the nullifiers. Sources explains `fetch`.
Result<Report> audit(const ledger::Genesis& genesis, std::span<const Copy> copies,
                     const proof::Verifier& verifier, const ledger::ActCheck& check_acts,
                     store::FileSystem& scratch, const Progress& progress = {},
                     const FetchSeals& fetch = {});

// The same for an archive, up to the newest seal that it has at the start.
Result<Report> audit(const ledger::Genesis& genesis, const std::shared_ptr<chain::Source>& source,
                     const proof::Verifier& verifier, const ledger::ActCheck& check_acts,
                     store::FileSystem& scratch, const Progress& progress = {});

}  // namespace pledger::audit
