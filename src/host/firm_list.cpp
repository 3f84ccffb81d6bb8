#include "host/firm_list.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <unicode/translit.h>

#include <set>

#include "base/files.h"
#include "consortium/proposal.h"
#include "host/config.h"
#include "notes/names.h"
#include "sheets/csv.h"
#include "sheets/xlsx/workbook.h"

namespace pledger::host {
namespace {

using Column = std::string Firm::*;

std::string label_for(const std::string& name) {
  UErrorCode status = U_ZERO_ERROR;
  thread_local const std::unique_ptr<icu::Transliterator> kToAscii(
      icu::Transliterator::createInstance("Any-Latin; Latin-ASCII; Lower", UTRANS_FORWARD, status));
  icu::UnicodeString text = icu::UnicodeString::fromUTF8(name);
  kToAscii->transliterate(text);
  std::string ascii;
  std::string label;
  for (const char letter : text.toUTF8String(ascii).substr(0, 63)) {
    if (absl::ascii_isalnum(letter)) {
      label += letter;
    } else if (!label.empty() && label.back() != '-') {
      label += '-';
    }
  }
  if (label.ends_with('-')) label.pop_back();
  return label;
}

Result<sheets::Records> records_in(ByteView file) {
  std::string_view text = as_text(file);
  if (text.starts_with("PK\x03\x04")) {
    const auto tabs = sheets::xlsx::open_workbook(file);
    PLEDGER_TRY(tabs);
    if (tabs->size() != 1) return fail("bad_rows", "the workbook must have just one sheet");
    return tabs->front().records;
  }
  if (text.starts_with(kUtf8Mark)) text.remove_prefix(kUtf8Mark.size());
  const std::string_view headings = text.substr(0, text.find_first_of("\r\n"));
  const auto* separator = std::ranges::find_first_of(headings, sheets::kSeparators);
  return [text, separator = separator == headings.end() ? ',' : *separator](const auto& take) {
    sheets::read_records(text, separator, take);
    return Result<>();
  };
}

Result<std::vector<Column>> columns_of(const sheets::Record& record) {
  std::map<std::string, Column> unused{
      {"name", &Firm::name}, {"label", &Firm::label}, {"email", &Firm::email}};
  std::vector<Column> columns;
  for (const std::string& cell : record.cells) {
    const std::string heading = absl::AsciiStrToLower(absl::StripAsciiWhitespace(cell));
    const auto column = unused.extract(heading);
    if (!column && !heading.empty()) break;
    columns.push_back(column ? column.mapped() : nullptr);
  }
  if (columns.size() == record.cells.size() && !unused.contains("name")) return columns;
  return fail("bad_rows", "the headings must be Name and, if you like, Label and Email");
}

Result<Firm> firm_in(const sheets::Record& record, const std::vector<Column>& columns) {
  if (record.is_hidden) return fail("bad_rows", "it is hidden: show it, or delete it");
  if (record.misquoted || record.has_stray_quote)
    return fail("bad_rows", "it has a stray quotation mark");
  Firm firm;
  for (size_t index = 0; index < record.cells.size(); ++index) {
    const std::string text(absl::StripAsciiWhitespace(record.cells[index]));
    if (text.empty()) continue;
    if (index >= columns.size() || columns[index] == nullptr)
      return fail("bad_rows", "a cell has no heading; a name with a comma needs quotation marks");
    firm.*columns[index] = text;
  }
  PLEDGER_TRY(notes::check_name(firm.name));
  if (firm.label.empty()) firm.label = label_for(firm.name);
  PLEDGER_TRY(check_label(firm.label));
  return firm;
}

}  // namespace

Result<std::vector<Firm>> read_firms(ByteView file) {
  const auto records = records_in(file);
  PLEDGER_TRY(records);
  std::vector<Column> columns;
  std::vector<Firm> firms;
  std::set<std::string> labels;
  const auto take = [&](const sheets::Record& record) -> Result<> {
    if (!record.misquoted && std::ranges::all_of(record.cells, &std::string::empty)) return {};
    if (columns.empty()) return columns_of(record).map([&](auto all) { columns = std::move(all); });
    auto firm = firm_in(record, columns);
    PLEDGER_TRY(firm);
    if (!labels.insert(firm->label).second)
      return fail("bad_rows", "an earlier row has the label " + firm->label + "; give it a Label");
    if (firms.size() == consortium::kMaxAdmissions)
      return fail("bad_rows", fmt::format("a list has at most {} firms", firms.size()));
    firms.push_back(std::move(*firm));
    return {};
  };
  Result<> taken;
  PLEDGER_TRY((*records)([&](const sheets::Record& record) {
    taken = take(record).map_error([&](const Error& error) {
      return Error{"bad_rows", fmt::format("row {}: {}", record.row, error.message)};
    });
    return taken.has_value();
  }));
  PLEDGER_TRY(taken);
  if (firms.empty()) return fail("bad_rows", "the list has no firm");
  return firms;
}

}  // namespace pledger::host
