// An extract as a file: a member's entries of one period, or with one counterparty, and a proof for
// each transaction that they come from. It shows that each entry is true, and not that none is
// missing.
#pragma once

#include "disclosure/ledger_reader.h"
#include "document/files.h"
#include "proof/proof.h"

namespace pledger::disclosure {

// Each takes a proof, and all must be made before the caller stops waiting.
inline constexpr size_t kMaxExtractTransactions = 200;

struct Selection {
  uint64_t from_ms = 0;
  uint64_t until_ms = UINT64_MAX;  // Not included.
  std::optional<notes::MemberId> counterparty;
};

// Of the member's committed requests, and what others sent to it. Fails with `not_found` if there
// is none, or with `too_large`.
Result<document::Json> make_extract(LedgerReader& reader, const proof::Prover& prover,
                                    const notes::ViewingKey& key, const Selection& selection);

// Needs no key. Fails with `false_receipt` or `bad_document`.
Result<> check_extract(LedgerReader& reader, const proof::Verifier& verifier,
                       const document::Json& document);

}  // namespace pledger::disclosure
