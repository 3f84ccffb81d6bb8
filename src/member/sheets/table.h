// Reading a clerk's spreadsheet, as CSV or .xlsx, for any contract. Every cell is accounted for or
// asked about, and no row is left out unseen.
#pragma once

#include "base/bytes.h"
#include "sheets/lines.h"

namespace pledger::sheets {

inline constexpr size_t kMaxFileBytes = 16 << 20;
// A wallet's own result has more columns than the file that it came from.
inline constexpr size_t kMaxResultBytes = 96 << 20;

// How a file was read.
struct Reading {
  std::string encoding;  // Empty for a workbook.
  std::string name;      // Of the workbook's sheet that was read.
  // A reference that looks garbled, if no encoding was stated.
  std::optional<std::string> ref_to_check;
  NumberFormat number_format{};
  Unit unit{};
  bool has_words_against_dollars = false;  // Such as "in thousands".
  // By column, where an answer and not the file gave it.
  std::map<std::string, std::string> date_orders;
  Profile profile;   // To be saved once the file is entered.
  Profile known;     // What it had before.
  size_t notes = 0;  // Rows such as titles, which have text and cannot be requests.
  Skipped skipped;
  std::vector<std::string> headings;  // The first few.
  std::vector<std::string> ignored_columns;
};

struct Table {
  Reading reading;
  std::vector<Line> lines;  // Each has a meaning or a flaw, unless there is an error.
  // The codes are too_large, unreadable_text, unreadable_workbook, sheet_unclear, columns_unclear,
  // no_rows, needs_confirmation, reading_changed and number_format_unclear.
  std::optional<Error> error;
  Questions questions;
};

// The lines point into the form.
Table read_table(ByteView file, const Form& form, const ReadOptions& options, Rules& rules);

// A file with a `ref_to_check` may be previewed, but not entered. Fails with `encoding_unclear`.
Result<> check_encoding_is_sure(const Reading& reading);

// For refusing a file before reading any of it, when it may yet prove to be a result.
Result<> check_size(size_t file_bytes, bool may_be_result);

}  // namespace pledger::sheets
