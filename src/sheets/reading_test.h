// What the tests of reading spreadsheets share.
#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <unicode/unistr.h>

#include "sheets/sheet.h"

namespace pledger::sheets {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

inline const std::string kHeadings = "reference,operation,amount\n";

inline std::string encoded(const std::string& utf8, const char* encoding) {
  const auto wide = icu::UnicodeString::fromUTF8(utf8);
  std::string bytes(utf8.size() * 4, '\0');
  bytes.resize(wide.extract(0, wide.length(), bytes.data(), bytes.size(), encoding));
  return bytes;
}

// Each row as "draw REF 1.00", or the failure's message.
inline std::vector<std::string> read(const std::string& file, const ReadOptions& options = {}) {
  const auto sheet = read_sheet(as_bytes(file), options);
  if (!sheet) return {sheet.error().error.message};
  std::vector<std::string> rows;
  for (const auto& [number, request] : sheet->rows) {
    rows.push_back(fmt::format("{} {} {}", to_string(request.operation), request.ref,
                               to_string(request.amount)));
  }
  return rows;
}

inline ReadError failure(const std::string& file, const ReadOptions& options = {}) {
  const auto sheet = read_sheet(as_bytes(file), options);
  return sheet ? ReadError{{"accepted", ""}} : sheet.error();
}

inline std::string code_of(const std::string& file, const ReadOptions& options = {}) {
  return failure(file, options).error.code;
}

inline auto is_bad(uint32_t row, const std::string& why) {
  return ::testing::FieldsAre(row, HasSubstr(why), ::testing::_);
}

}  // namespace pledger::sheets
