// Reading a clerk's spreadsheet of requests, as CSV or .xlsx. No row is left out unasked.
#pragma once

#include <memory>
#include <nlohmann/json_fwd.hpp>

#include "base/bytes.h"
#include "sheets/options.h"

namespace pledger::sheets {

inline constexpr size_t kMaxFileBytes = 16 << 20;
inline constexpr size_t kMaxRows = 200'000;
// A wallet's own result has more columns than the file that it came from.
inline constexpr size_t kMaxResultBytes = 96 << 20;
// A wallet lists this many bad rows, and leaves out no row that the clerk could not have seen.
inline constexpr size_t kMaxListedBadRows = 1'000;

// A draw-and-pay is two of these, with one number.
struct Row {
  uint32_t number = 0;  // As the spreadsheet shows it.
  pool::LedgerRequest request;
};

// Whether the row at `index` is the draw of a draw-and-pay, whose payment is the next.
inline bool begins_pair(std::span<const Row> rows, size_t index) {
  return index + 1 < rows.size() && rows[index].number == rows[index + 1].number;
}

struct Sum {
  pool::Operation operation{};
  size_t count = 0;
  notes::Amount total;
};

// Counts the request in the sum for its operation.
void add_to(std::vector<Sum>& sums, const pool::LedgerRequest& request);

struct BadRow {
  uint32_t number = 0;
  std::string problem;
  bool spoils_others = false;  // So leaving it out would not make the file sound.
};

class Lookalikes;

struct Sheet {
  std::string encoding;  // Empty for a workbook.
  std::string name;      // Of the workbook's sheet that was read.
  // The reference as it was read, if the encoding was guessed and another would read it
  // differently.
  std::optional<std::string> ref_to_check;
  NumberFormat number_format{};
  std::vector<Row> rows;
  std::vector<Sum> sums;
  // The numbers of the rows that say that they were entered before, as those of a result do.
  std::vector<uint32_t> marked_as_entered;
  std::vector<BadRow> left_out;
  KnownLayout layout;
  Mapping remembered;  // The parts of the layout that come from a known one.
  size_t notes = 0;    // Rows such as titles, which have text and cannot be requests.
  std::shared_ptr<Lookalikes> lookalikes;  // For a wallet to compare with its requests.
  std::vector<std::string> ignored_columns;
};

// The codes are too_large, unreadable_text, unreadable_workbook, sheet_unclear, columns_unclear,
// no_rows, number_format_unclear, encoding_unclear and bad_rows.
struct ReadError {
  Error error;
  std::vector<BadRow> bad_rows;       // Every one, in order.
  std::vector<std::string> headings;  // The first few.
  bool may_leave_out = false;         // The other rows can be entered without the bad ones.
  std::vector<uint32_t> lookalikes;   // The bad rows that the clerk may state to be different ones.
};

tl::expected<Sheet, ReadError> read_sheet(ByteView file, const ReadOptions& options);

// Refuses the sheet if it has bad rows, unless the clerk chose to leave them out and that is safe.
// `bad_rows` is in order, and may name some of the sheet's rows.
tl::expected<Sheet, ReadError> settle(Sheet sheet, std::vector<BadRow> bad_rows,
                                      const ReadOptions& options);

// A sheet may be previewed on a guess, but not entered. Fails with `encoding_unclear`.
Result<> check_encoding_is_sure(const Sheet& sheet);

// For refusing a file before reading any of it, when it may yet prove to be a result.
Result<> check_size(size_t file_bytes, bool may_be_result);

// {"draws":{"count":3,"total":"1217791.05"},"repayments":{"count":1,"total":"4350.35"}}
// Other operations are listed only if they occur, such as "grants" or "payments".
nlohmann::json totals_json(const std::vector<Sum>& sums);

// [{"row":4,"problem":"the amount is empty"}]
nlohmann::json bad_rows_json(std::span<const BadRow> rows);

// The totals, and how the file was read.
nlohmann::json preview_json(const Sheet& sheet);

// The headings, the number of bad rows, and the first `most_rows` of them.
nlohmann::json read_error_json(const ReadError& error, size_t most_rows);

}  // namespace pledger::sheets
