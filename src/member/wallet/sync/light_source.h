// The source of a light wallet. It reads summaries wherever it can, and scan files elsewhere:
//
//   - until its store has first caught up, since a run of fetches would show one member's past;
//   - before the ledger has hints, and for a bank, whose own rows have none;
//   - for what is older than the validators serve;
//   - once it has fetched many transactions that an old backup lacks, or that a second copy made.
//
// Mail is never a reason, or its sender and a relay could match the two.
#pragma once

#include "wallet/sync/source.h"

namespace pledger::wallet {

std::unique_ptr<SealSource> light_source(const SourceParts& parts);

}  // namespace pledger::wallet
