// Proofs of what one transaction did for a member. They show nothing else of the member, not even
// the other requests that shared that transaction.
#pragma once

#include "contracts/pool/rules/reader.h"
#include "proof/proof.h"

namespace pledger::pool {

// For each request of a claim, the index of its Place, where the claim states that. A claim that
// states none has an empty list.
using Indices = std::vector<std::optional<uint8_t>>;

// The index of each payment to a bank, for the decisions and then for what was received.
Indices payment_indices(const notes::Registry& registry, MemberId member, const Effects& effects);

struct Claim {
  MemberId member = 0;
  Decision decision;
  Indices indices{};
};

// Some of what a transaction did, in its order: the member's own requests, or else what another
// member sent to it.
struct Excerpt {
  MemberId member = 0;
  std::vector<Decision> decisions;
  std::vector<Transfer> received;
  Indices indices{};
};

// A transaction as the ledger holds it.
struct Rows {
  ledger::ScanRow scan;
  ledger::DetailRow detail;
};

// Whether verifying reads the detail row. A later format's leaf commits to the requests, so the
// reader of a receipt need not fetch a file that would show a relay which seal it is about.
inline bool needs_detail(const ledger::ScanRow& row) { return row.format == ledger::Format::v1; }

// Needs only the viewing key. Fails unless the rows hold the claim.
Result<ledger::Proof> prove_receipt(const proof::Prover& prover, const State& state,
                                    const notes::ViewingKey& key, const Rows& rows,
                                    const Claim& claim);

bool verify_receipt(const proof::Verifier& verifier, const State& state, const Rows& rows,
                    const Claim& claim, const ledger::Proof& proof);

// The same for an excerpt.
Result<ledger::Proof> prove_receipt(const proof::Prover& prover, const State& state,
                                    const notes::ViewingKey& key, const Rows& rows,
                                    const Excerpt& claim);

bool verify_receipt(const proof::Verifier& verifier, const State& state, const Rows& rows,
                    const Excerpt& claim, const ledger::Proof& proof);

}  // namespace pledger::pool
