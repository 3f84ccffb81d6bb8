#pragma once

#include "contracts/pool/rules/receipt.h"
#include "disclosure/ledger_reader.h"

namespace pledger::disclosure {

// One transaction, and what the ledger was when it was sealed.
struct Located {
  ledger::Position position = 0;
  pool::Rows rows;
  uint64_t unix_time_ms = 0;
  pool::State::Ptr pool;
};

// `key` need not be the sender's, but otherwise the detail row is there only if a receipt's reader
// needs it. Fails with `false_receipt` if the ledger ends before `position`.
Result<Located> locate(LedgerReader& reader, const notes::ViewingKey& key,
                       ledger::Position position);

// The same for several, in one reading. `positions` rise.
Result<std::vector<Located>> locate_all(LedgerReader& reader, const notes::ViewingKey& key,
                                        std::span<const ledger::Position> positions);

notes::ViewingKey nobodys_key();

using Locate = std::function<Result<Located>(ledger::Position)>;
// Reads the ledger under a key that belongs to no member.
Locate locate_as_stranger(LedgerReader& reader);

}  // namespace pledger::disclosure
