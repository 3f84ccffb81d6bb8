// Lets an audit of one validator's folder read coded seals, which that folder has only a shard of.
#pragma once

#include "audit/sources.h"
#include "ledger/genesis.h"

namespace pledger::cli {

// Reads the feed of the validator at `address`, which the charter must vouch for.
Result<audit::FetchSeals> feed_of(const ledger::Charter& charter, const std::string& address);

}  // namespace pledger::cli
