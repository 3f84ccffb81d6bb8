// In version 2, a receipt or an extract carries each of its transactions' rows, with the row's path
// to the root of a seal. Its reader then needs only a few true headers.
#pragma once

#include "disclosure/block_fetch.h"
#include "document/files.h"
#include "wallet/history/kept_row.h"

namespace pledger::disclosure {

struct RowProof {
  ledger::SealNumber seal = 0;  // Whose time the row has.
  ledger::ScanRow scan;
  wallet::KeptRow::Rooted rooted;

  // Before format 3 a leaf did not cover its row, so no path shows that the row is the ledger's.
  static bool is_possible_for(const ledger::ScanRow& row) {
    return row.format >= ledger::Format::v3;
  }
  static std::optional<RowProof> of(const wallet::KeptRow& row);

  // The seals whose headers a reader needs who has read up to `head`. None if it cannot hold.
  std::vector<ledger::SealNumber> seals(ledger::SealNumber head) const;
  // The row's time, if it is at that position. `headers` are those that BlockFetch gives.
  std::optional<uint64_t> time_at(ledger::Position position, const Headers& headers,
                                  ledger::SealNumber head) const;
};

// A document of version 1, and its rows in the order of its transactions, if it had any.
struct WithRows {
  document::Json document;
  std::vector<RowProof> rows{};

  // Fails with `bad_document`.
  static Result<WithRows> split(document::Json document);
  document::Json joined() &&;
};

}  // namespace pledger::disclosure
