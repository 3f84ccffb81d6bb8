#include "contracts/pool/files/own_files.h"

#include <re2/re2.h>

#include "sheets/text.h"

namespace pledger::sheets {
namespace {

constexpr size_t kLongestOwnCellBytes = 100;

std::optional<size_t> column_headed(const Layout& layout, std::string_view key) {
  const auto found = std::ranges::find(layout.keys, key);
  if (found == layout.keys.end()) return std::nullopt;
  return found - layout.keys.begin();
}

}  // namespace

OwnFile::OwnFile(const Layout& layout)
    : status_(column_headed(layout, "status")),
      receipt_(column_headed(layout, "receipt")),
      operation_(column_headed(layout, "operation")),
      upload_(column_headed(layout, "upload")),
      row_(column_headed(layout, "row")),
      is_result_(status_ && receipt_ && column_headed(layout, "reason")),
      is_statement_(column_headed(layout, "drawnchange")),
      outcomes_{row_, upload_} {
  for (const char* key : {"payment", "paymentid"}) outcomes_.push_back(column_headed(layout, key));
  if (!column_headed(layout, "principal")) return;
  // These are the parts of a wire.
  for (const char* key : {"principal", "interest", "fees", "surplus"}) {
    outcomes_.push_back(column_headed(layout, key));
  }
}

bool OwnFile::has_own_status(const Record& record) const {
  static const RE2 kStatuses("pending|awaiting_approval|refused|rejected|conflict");
  const std::string status = fold(record.cell(status_).substr(0, kLongestOwnCellBytes));
  return status == "committed" || (is_result_ && RE2::FullMatch(status, kStatuses));
}

void OwnFile::read(const Record& record, Line& line) const {
  line.is_marked_as_entered = (status_ && has_own_status(record)) ||
                              ((is_result_ || is_statement_) && !record.cell(receipt_).empty());
  if (!is_result_) return;
  line.upload = record.cell(upload_).substr(0, kLongestOwnCellBytes);
  line.row_of_upload = record.cell(row_).substr(0, kLongestOwnCellBytes);
}

bool OwnFile::is_wallets_word(const Record& record, size_t column, const Line& line) const {
  if (column == status_) return has_own_status(record);
  return (is_result_ || is_statement_) &&
         (line.is_marked_as_entered || std::ranges::count(outcomes_, column) > 0);
}

bool OwnFile::is_left_out(const Record& record) const {
  return is_result_ && record.cell(status_) == "left_out";
}

bool OwnFile::is_half_read(const Record& record) const {
  return record.cell(operation_) == kSeeSource;
}

bool starts_as_a_result(ByteView file) {
  static const RE2 kHeadings(
      R"(^\x{FEFF}?"?row\W+operation\W+reference\W+counterparty\W+amount\W+status\W)");
  constexpr size_t kLookedAtBytes = 100;
  return RE2::PartialMatch(as_text(file).substr(0, kLookedAtBytes), kHeadings);
}

}  // namespace pledger::sheets
