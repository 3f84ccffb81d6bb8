#include "sheets/layout.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "sheets/csv.h"
#include "sheets/text.h"

namespace pledger::sheets {
namespace {

constexpr size_t kMaxTitleRows = 50;
constexpr size_t kMaxListedHeadings = 40;

struct Column {
  std::string_view name;
  std::string ReadOptions::* stated;
  std::optional<size_t> Layout::* index;
  std::vector<std::string> known_as;  // Best first: "Reference" wins over "Invoice No".
};

const std::vector<Column>& columns() {
  static const std::vector<Column> kColumns = {
      {"reference",
       &ReadOptions::reference_column,
       &Layout::reference,
       {"reference", "ref", "referencenumber", "referenceno", "refnumber", "refno", "ourreference",
        "ourref", "invoicenumber", "invoiceno"}},
      {"operation",
       &ReadOptions::operation_column,
       &Layout::operation,
       {"operation", "operationtype", "transactiontype", "requesttype", "action", "type"}},
      {"amount", &ReadOptions::amount_column, &Layout::amount, {"amount", "amountusd", "usd"}}};
  return kColumns;
}

// "Ref. No" and "ref_no" are the same heading.
std::string key_of(std::string_view heading) {
  std::string key = fold(heading);
  std::erase_if(key, [](char c) { return absl::ascii_isspace(c) || absl::ascii_ispunct(c); });
  return key;
}

std::optional<size_t> find_column(const std::vector<std::string>& keys, const Column& column,
                                  const ReadOptions& options) {
  const std::string& stated = options.*column.stated;
  for (const std::string& name : stated.empty() ? column.known_as : std::vector{key_of(stated)}) {
    if (const auto found = std::ranges::find(keys, name); found != keys.end()) {
      return found - keys.begin();
    }
  }
  return std::nullopt;
}

Layout layout_at(const Record& record, char separator, const ReadOptions& options) {
  Layout layout{.separator = separator, .heading_row = record.row, .headings = record.cells};
  std::vector<std::string> keys;
  std::ranges::transform(record.cells, std::back_inserter(keys), key_of);
  for (const Column& column : columns()) layout.*column.index = find_column(keys, column, options);
  return layout;
}

// Columns found, then cells without a digit, which tell headings from titles and from data.
std::pair<size_t, size_t> likeness(const Layout& layout) {
  const auto is_found = [&](const Column& column) { return (layout.*column.index).has_value(); };
  const auto is_wordy = [](const std::string& cell) {
    return !cell.empty() && std::ranges::none_of(cell, absl::ascii_isdigit);
  };
  return {std::ranges::count_if(columns(), is_found),
          std::ranges::count_if(layout.headings, is_wordy)};
}

bool is_complete(const Layout& layout) { return likeness(layout).first == columns().size(); }

std::string list_headings(const Layout& layout) {
  std::vector<std::string> listed;
  for (const std::string& heading : layout.headings) {
    if (!heading.empty() && listed.size() < kMaxListedHeadings) listed.push_back(quoted(heading));
  }
  if (listed.empty()) return "The file has no row of headings.";
  return fmt::format("The headings found are {}.", fmt::join(listed, ", "));
}

}  // namespace

Layout find_layout(std::string_view text, const ReadOptions& options) {
  Layout best;
  for (const char separator : {',', ';', '\t', '|'}) {
    read_records(text, separator, [&](const Record& record) {
      Layout candidate = layout_at(record, separator, options);
      if (!record.misquoted && likeness(candidate) > likeness(best)) best = std::move(candidate);
      return !is_complete(best) && record.row <= kMaxTitleRows;
    });
    if (is_complete(best)) break;
  }
  return best;
}

Result<> check(const Layout& layout, const ReadOptions& options) {
  std::vector<std::string> missing;
  for (const Column& column : columns()) {
    const std::string& stated = options.*column.stated;
    const std::optional<size_t> index = layout.*column.index;
    if (!index) {
      missing.push_back(stated.empty() ? std::string(column.name) : quoted(stated));
      continue;
    }
    const std::string& heading = layout.headings[*index];
    if (std::ranges::count(layout.headings, key_of(heading), key_of) > 1) {
      return fail("columns_unclear", fmt::format("two columns are headed {}: rename the one that "
                                                 "is not the {}",
                                                 quoted(heading), column.name));
    }
  }
  if (!missing.empty()) {
    return fail("columns_unclear",
                fmt::format("no column is headed {}. {} State which holds the reference, the "
                            "operation and the amount",
                            fmt::join(missing, " or "), list_headings(layout)));
  }
  if (layout.reference == layout.operation || layout.reference == layout.amount ||
      layout.operation == layout.amount) {
    return fail("columns_unclear",
                "the reference, the operation and the amount need a column each");
  }
  return {};
}

}  // namespace pledger::sheets
