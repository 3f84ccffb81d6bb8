// The pool's requests in a clerk's spreadsheet.
#pragma once

#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <set>

#include "base/growing_row.h"
#include "contracts/pool/files/pool_form.h"
#include "sheets/table.h"

namespace pledger::sheets {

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

// By its name in the API, and written as that takes it, if its cell could be read.
struct StatedDetail {
  std::string name;
  std::string value;
};

// A row as the file has it, so that a clerk can put it right in the result.
struct Cells {
  std::string operation;
  std::string reference;
  std::string counterparty;
  std::string amount;
  std::vector<StatedDetail> details{};
};
inline bool read_custom(Decoder& in, Cells& cells) { return read_as_far_as_stored(in, cells); }

struct BadRow {
  uint32_t number = 0;
  std::string problem;
  bool spoils_others = false;  // So leaving it out would not make the file sound.
  Cells cells;
};

// What a row of a result says that it is the result of.
struct Origin {
  uint32_t number = 0;
  std::string upload;
  std::string row;
};

struct Sheet : Reading {
  std::vector<Row> rows;
  std::vector<Sum> sums;
  // The numbers of the rows that say that they were entered before, as those of a result do.
  std::vector<uint32_t> marked_as_entered;
  std::vector<Origin> origins;  // In order.
  std::vector<BadRow> left_out;
  std::map<notes::MemberId, std::string> names;  // The counterparties', as the file has them.
  std::map<uint32_t, std::vector<StatedDetail>> details;  // By row, for those that have any.
  std::vector<std::string> detail_names;                  // Of all rows, bad ones too.
  std::map<uint32_t, Order>
      wires;  // The paybacks whose amount is a whole wire, for a wallet to split.
  std::shared_ptr<class Lookalikes> lookalikes;  // For a wallet to compare with its requests.
};

// Among `detail_names`, it says that the file had wires.
inline constexpr const char* kPrincipalOfWire = "principal";

// Gives these rows the details that a wallet has worked out.
void complete(Sheet& sheet, const std::map<uint32_t, pool::LedgerRequest>& requests);

// The codes are those of a Table, and bad_rows.
struct ReadError {
  Error error;
  std::vector<BadRow> bad_rows;       // Every one, in order.
  std::vector<std::string> headings;  // The first few.
  bool may_leave_out = false;         // The other rows can be entered without the bad ones.
  std::vector<uint32_t> lookalikes;   // The bad rows that the clerk may state to be different ones.
  Questions questions;
  Unit unit{};                 // That in which it was read.
  bool was_confirmed = false;  // Saved answers or columns took part in the reading.
};

// There are no members in a preview without a wallet.
tl::expected<Sheet, ReadError> read_sheet(ByteView file, const ReadOptions& options,
                                          const std::optional<Members>& members = {});

// These are its two halves, so that a wallet can name its own objections with the reader's. The
// first puts every bad row in `left_out`. If only the unit is in question, it takes the one in
// which the rows add up to `expected_total`.
tl::expected<Sheet, ReadError> read_unsettled(ByteView file, const ReadOptions& options,
                                              const std::optional<Members>& members,
                                              std::optional<notes::Amount> expected_total = {});
// For a refusal of a file that has been read.
ReadError refusal_of(const Reading& reading, Error error);
// Refuses the sheet if it has bad rows, unless the clerk chose to leave them out and that is safe.
// `bad_rows` is in order, and names some of the sheet's rows.
tl::expected<Sheet, ReadError> settle(Sheet sheet, std::vector<BadRow> bad_rows,
                                      const ReadOptions& options);

// What a file's source says of the rows to be entered. A draw-and-pay counts once.
struct Figures {
  std::optional<uint64_t> rows;
  std::optional<notes::Amount> total;
};
// As a clerk copies it from a report, such as "$17,500.25".
Result<notes::Amount> parse_total(std::string_view text);
// Fails with `figures_differ`, or with `figures_needed` if both are required and one is missing.
Result<> check_figures(const Sheet& sheet, const Figures& expected, bool are_required);

// {"draws":{"count":3,"total":"1217791.05"},"repayments":{"count":1,"total":"4350.35"}}
// Other operations are listed only if they occur, such as "grants" or "payments".
nlohmann::json totals_json(const std::vector<Sum>& sums);

// [{"row":4,"problem":"the amount is empty"}]
nlohmann::json bad_rows_json(std::span<const BadRow> rows);

// As a row of a result.
nlohmann::json left_out_json(const BadRow& row);

// The totals, and how the file was read.
nlohmann::json preview_json(const Sheet& sheet);

// The headings, the questions, the number of bad rows, and the first `most_rows` of them.
nlohmann::json read_error_json(const ReadError& error, size_t most_rows);

}  // namespace pledger::sheets
