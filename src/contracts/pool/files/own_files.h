// What a row says if it comes from a result or a statement that a wallet wrote.
#pragma once

#include "base/bytes.h"
#include "sheets/layout.h"
#include "sheets/line.h"

namespace pledger::sheets {

// What a result has for the operation of a row that was left out before all of it was read.
inline constexpr const char* kSeeSource = "see-source";
inline constexpr const char* kCorrectTheSource =
    "a result cannot hold all that the uploaded file says of this row, so put it right in that "
    "file and upload that again";

class OwnFile {
 public:
  explicit OwnFile(const Layout& layout);

  // Sets what the line says of its past. In any file, the status "committed" marks it as entered.
  void read(const Record& record, Line& line) const;
  // Whether it is how a result lists a row that was left out.
  bool is_left_out(const Record& record) const;
  bool is_half_read(const Record& record) const;
  // Whether the cell only says what became of the line. A clerk may have changed its status.
  bool is_wallets_word(const Record& record, size_t column, const Line& line) const;

 private:
  bool has_own_status(const Record& record) const;

  std::optional<size_t> status_;
  std::optional<size_t> receipt_;
  std::optional<size_t> operation_;
  std::optional<size_t> upload_;
  std::optional<size_t> row_;
  bool is_result_;
  bool is_statement_;
  std::vector<std::optional<size_t>> outcomes_;  // The columns that no clerk's word comes from.
};

// A spreadsheet that saves a result again may change its quotes and separators.
bool starts_as_a_result(ByteView file);

}  // namespace pledger::sheets
