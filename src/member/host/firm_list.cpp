#include "host/firm_list.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <unicode/normalizer2.h>
#include <unicode/translit.h>
#include <unicode/uchar.h>

#include <set>

#include "base/files.h"
#include "consortium/proposal.h"
#include "host/config.h"
#include "notes/names.h"
#include "notes/utf8.h"
#include "sheets/csv.h"
#include "sheets/damage.h"
#include "sheets/text.h"
#include "sheets/vocabulary.h"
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

// Text that was pasted from a web page, or typed on a Mac, gives the same name as any other.
std::string tidied(const std::string& cell) {
  UErrorCode status = U_ZERO_ERROR;
  icu::UnicodeString text = icu::Normalizer2::getNFCInstance(status)->normalize(
      icu::UnicodeString::fromUTF8(cell), status);
  for (int32_t index = 0; index < text.length(); ++index) {
    if (u_isUWhiteSpace(text[index])) text.setCharAt(index, ' ');
  }
  std::string utf8;
  std::string words =
      absl::StrJoin(absl::StrSplit(text.toUTF8String(utf8), ' ', absl::SkipEmpty()), " ");
  const bool is_marked = words.starts_with('\'') && sheets::as_text_cell(words.substr(1)) == words;
  return is_marked ? words.substr(1) : words;
}

// Null for a column that is not read. A cell that ends in a colon is part of a title.
Column column_headed(std::string_view cell) {
  static const std::map<std::string, Column> kColumns = [] {
    std::map<std::string, Column> all{
        {"name", &Firm::name}, {"legalname", &Firm::name}, {"label", &Firm::label}};
    for (const std::string firm : {"firm", "company", "exporter", "supplier", "vendor"})
      all[firm] = all[firm + "name"] = &Firm::name;
    for (const char* email : {"email", "emailaddress", "contactemail"}) all[email] = &Firm::email;
    return all;
  }();
  const auto found = kColumns.find(sheets::heading_key(cell));
  return found != kColumns.end() && !cell.ends_with(':') ? found->second : nullptr;
}

bool heads_names(std::string_view cell) { return column_headed(cell) == &Firm::name; }

// CSV is tried with each separator.
Result<std::vector<sheets::Records>> readings_of(ByteView file) {
  std::string_view text = as_text(file);
  if (text.starts_with("PK\x03\x04")) {
    const auto tabs = sheets::xlsx::open_workbook(file);
    PLEDGER_TRY(tabs);
    if (tabs->size() != 1) return fail("bad_rows", "the workbook must have just one sheet");
    return std::vector{tabs->front().records};
  }
  if (text.starts_with(kUtf8Mark)) text.remove_prefix(kUtf8Mark.size());
  std::vector<sheets::Records> readings;
  readings.reserve(sheets::kSeparators.size());
  for (const char separator : sheets::kSeparators) {
    readings.emplace_back([text, separator](const sheets::TakeRecord& take) {
      sheets::read_records(text, separator, take);
      return Result<>();
    });
  }
  return readings;
}

struct FirmTable {
  sheets::Records records;
  size_t headings_row = 0;
  std::vector<Column> columns;
  size_t width = 0;  // With the empty headings at the end.
};

Result<FirmTable> table_under(const sheets::Record& headings, const sheets::Records& records) {
  const auto refuse = [&](const std::string& rule) {
    return fail("bad_rows", fmt::format("row {}: the headings must {}", headings.row, rule));
  };
  constexpr std::array kVerdicts{"status", "approved", "eligible", "active", "blocked", "invite"};
  FirmTable table{records, headings.row, {}, headings.cells.size()};
  for (const std::string& cell : headings.cells) {
    if (std::ranges::count(kVerdicts, sheets::heading_key(cell)) > 0) {
      return refuse("not have " + sheets::in_quotes(cell) +
                    ", since every row is invited; delete the unwanted rows, and that column");
    }
    const Column column = column_headed(cell);
    if (column != nullptr && std::ranges::count(table.columns, column) > 0) {
      return refuse("give one name, label and email, but " + sheets::in_quotes(cell) +
                    " is a second; rename the column that is not to be read");
    }
    table.columns.push_back(column);
  }
  while (sheets::is_blank(headings.cells[table.columns.size() - 1])) table.columns.pop_back();
  return table;
}

Result<FirmTable> table_in(ByteView file) {
  constexpr size_t kMostTitleRows = 50;
  if (file.empty()) return fail("bad_rows", "the list has no firm");
  const auto readings = readings_of(file);
  PLEDGER_TRY(readings);
  for (const sheets::Records& records : *readings) {
    std::optional<sheets::Record> headings;
    PLEDGER_TRY(records([&](const sheets::Record& record) {
      if (std::ranges::any_of(record.cells, heads_names)) headings = record;
      return !headings && record.row <= kMostTitleRows;
    }));
    // Headings are compared without punctuation, so `Name;;` passes for one between commas.
    const auto is_unsplit = [](const std::string& cell) {
      return std::ranges::find_first_of(cell, sheets::kSeparators) != cell.end();
    };
    if (headings && (headings->cells.size() > 1 || !is_unsplit(headings->cells[0])))
      return table_under(*headings, records);
  }
  return fail("bad_rows",
              "row 1: the headings must have Name and, if you like, Label and Email, in a "
              "workbook or in CSV UTF-8");
}

Result<Firm> firm_in(const sheets::Record& record, const FirmTable& table) {
  const std::vector<Column>& columns = table.columns;
  constexpr const char* kCommaHint = "; a name with a comma needs quotation marks";
  if (record.is_hidden) return fail("bad_rows", "it is hidden: show it, or delete it");
  if (record.misquoted || record.has_stray_quote)
    return fail("bad_rows", "it has a stray quotation mark");
  const bool is_too_wide = record.looks.empty() && record.cells.size() > table.width;
  Firm firm;
  for (size_t index = 0; index < record.cells.size(); ++index) {
    const std::string& cell = record.cells[index];
    if (!notes::is_utf8(cell)) return fail("bad_rows", "it is not in UTF-8; save it as CSV UTF-8");
    if (sheets::is_blank(cell)) continue;
    if (index >= columns.size())
      return fail("bad_rows", std::string("a cell has no heading") + kCommaHint);
    const bool follows_name = index > 0 && columns[index - 1] == &Firm::name;
    if (is_too_wide && follows_name && columns[index] != &Firm::email)
      return fail("bad_rows", sheets::in_quotes(cell) + " may be out of its column" + kCommaHint);
    if (columns[index] == nullptr) continue;
    const std::string flaw = flaw_of_cell(index, record.row, record.look(index), sheets::Use::word);
    if (!flaw.empty()) return fail("bad_rows", flaw);
    if (const auto damage = sheets::damage_to(cell))
      return fail("bad_rows", fmt::format("{} {}", sheets::in_quotes(cell), *damage));
    firm.*columns[index] = tidied(cell);
  }
  const std::string caption = sheets::fold(firm.name.substr(0, firm.name.find(':')));
  if (firm.email.empty() && firm.label.empty() && sheets::may_be_a_total(caption))
    return fail("bad_rows", "it looks like a total: delete it, or give the firm a Label");
  if (!firm.email.empty() && firm.email.find('@') == std::string::npos)
    return fail("bad_rows", sheets::in_quotes(firm.email) + " is no email address" + kCommaHint);
  PLEDGER_TRY(notes::check_new_names({&firm.name, 1}));
  firm.label = firm.label.empty() ? label_for(firm.name) : absl::AsciiStrToLower(firm.label);
  if (firm.label.empty())
    return fail("bad_rows",
                "no address can be spelt from this name; give the firm one in a column Label");
  PLEDGER_TRY(check_label(firm.label));
  return firm;
}

}  // namespace

Result<std::vector<Firm>> read_firms(ByteView file) {
  constexpr size_t kMostBadRows = 50;
  const auto table = table_in(file);
  PLEDGER_TRY(table);
  std::vector<Firm> firms;
  std::set<std::string> labels;
  const auto add = [&](Firm firm) -> Result<> {
    if (heads_names(firm.name)) return fail("bad_rows", "it looks like a second row of headings");
    if (!labels.insert(firm.label).second)
      return fail("bad_rows", "an earlier row has the label " + firm.label + "; give it a Label");
    firms.push_back(std::move(firm));
    return {};
  };
  std::vector<std::string> faults;
  PLEDGER_TRY(table->records([&](const sheets::Record& record) {
    if (record.row <= table->headings_row ||
        (!record.misquoted && std::ranges::all_of(record.cells, sheets::is_blank))) {
      return true;
    }
    const Result<> added = firm_in(record, *table).and_then(add);
    if (!added) faults.push_back(fmt::format("row {}: {}", record.row, added.error().message));
    return faults.size() < kMostBadRows && firms.size() <= consortium::kMaxAdmissions;
  }));
  if (firms.size() > consortium::kMaxAdmissions)
    return fail("bad_rows", fmt::format("a list has at most {} firms", consortium::kMaxAdmissions));
  if (!faults.empty()) return fail("bad_rows", absl::StrJoin(faults, "\n"));
  if (firms.empty()) return fail("bad_rows", "the list has no firm");
  return firms;
}

}  // namespace pledger::host
