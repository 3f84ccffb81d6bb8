// Reading a clerk's spreadsheet of draws and repayments. A file is read whole or not at all.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "base/bytes.h"
#include "contracts/pool/rules/request.h"
#include "sheets/options.h"

namespace pledger::sheets {

inline constexpr size_t kMaxFileBytes = 16 << 20;
inline constexpr size_t kMaxRows = 200'000;

struct Row {
  uint32_t number = 0;  // As the spreadsheet shows it.
  pool::Request request;
};

struct Sum {
  size_t count = 0;
  notes::Amount total;
};

struct Sheet {
  std::string encoding;
  // As it was read, if the encoding was guessed and another would have read it differently.
  std::optional<std::string> ref_to_check;
  NumberFormat number_format{};
  std::vector<Row> rows;
  Sum draws;
  Sum repayments;
};

struct BadRow {
  uint32_t number = 0;
  std::string problem;
};

// The codes are too_large, unreadable_text, columns_unclear, no_rows, number_format_unclear and
// bad_rows.
struct Refusal {
  Error error;
  std::vector<BadRow> bad_rows;  // Every one, in order.
  std::vector<std::string> headings;
};

tl::expected<Sheet, Refusal> read_sheet(ByteView file, const ReadOptions& options);

// A sheet may be previewed on a guess, but not entered. Fails with `encoding_unclear`.
Result<> check_encoding_is_sure(const Sheet& sheet);

// For refusing a file before reading any of it.
Result<> check_size(size_t file_bytes);

// {"draws":{"count":3,"total":"1217791.05"},"repayments":{"count":1,"total":"4350.35"}}
nlohmann::json totals_json(const Sum& draws, const Sum& repayments);

}  // namespace pledger::sheets
