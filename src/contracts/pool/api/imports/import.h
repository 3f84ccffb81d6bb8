// An uploaded file.
#pragma once

#include "contracts/pool/files/sheet.h"
#include "contracts/pool/wallet/codes.h"
#include "contracts/pool/wallet/credit_line.h"
#include "service/approvals/status.h"
#include "wallet/requests/numbers.h"

namespace pledger::service {

// The hash of a file's requests, so that the same rows are the same import however they were saved.
using ImportId = Digest<struct ImportIdTag>;

// How a row ended. In a conflict, its reference belongs to a request with other content.
enum class Ending : uint8_t { committed, refused, rejected, conflict };

// How the row that asks for `request` ended, given the request that holds its reference. None while
// it has no answer.
std::optional<Ending> ending_of(const pool::LedgerRequest& request, const RequestState& state);

// Releases up to 0.4 saved this once all of an import's requests had ended.
struct OldTally {
  uint32_t committed = 0;
  uint32_t refused = 0;
  uint32_t rejected = 0;
  uint32_t conflicts = 0;

  uint32_t ended() const { return committed + refused + rejected + conflicts; }
};

struct Import {
  ImportId id;
  std::string name;
  std::string clerk;
  uint64_t entered_ms = 0;
  std::vector<sheets::Sum> sums;
  OldTally old_tally;
  bool is_retry = false;  // Its rows are the refused ones of another import, and are asked afresh.

  size_t requests() const;  // A draw-and-pay is two.
};

// What is kept of an import's file beside its rows.
struct Source {
  bool is_workbook = false;
  std::vector<sheets::BadRow> left_out;
  std::vector<std::string> detail_names;  // Its result has a column for each.
};

wallet::FileId file_of(const ImportId& id);
ImportId id_of(std::span<const sheets::Row> rows, std::span<const sheets::BadRow> left_out = {});
// For a file whose `id` is taken by an import that has its requests under other row numbers.
ImportId id_by_numbers(const ImportId& id, std::span<const sheets::Row> rows);

// Accepting and returning one payment are one request, so rows wait for either under one key.
inline RequestName filing_name(const wallet::Request& request) {
  const bool is_answer = pool::is_answer(pool::from_wallet(request.operation));
  return {is_answer ? to_wallet(pool::Operation::accept) : request.operation, request.ref};
}

}  // namespace pledger::service
