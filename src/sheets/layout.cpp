#include "sheets/layout.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <re2/re2.h>

#include <algorithm>
#include <set>

#include "sheets/text.h"
#include "sheets/units.h"
#include "sheets/words.h"

namespace pledger::sheets {
namespace {

constexpr size_t kMaxTitleRows = 50;
constexpr size_t kMaxHeadingsInMessage = 40;

struct Column {
  std::string_view name;
  std::string Mapping::* stated;
  std::optional<size_t> Layout::* index;
  std::vector<std::string> known_as;  // Best first.
};

// "Debit" and "Credit" are not known: which is a draw depends on whose books the file is from.
const std::vector<Column>& columns() {
  static const std::vector<Column> kColumns = {
      {"reference",
       &Mapping::reference_column,
       &Layout::reference,
       {"reference", "ref", "referencenumber", "referenceno", "refnumber", "refno", "ourreference",
        "ourref", "invoicenumber", "invoiceno"}},
      {"operation",
       &Mapping::operation_column,
       &Layout::operation,
       {"operation", "operationtype", "transactiontype", "requesttype", "action", "type"}},
      {"amount",
       &Mapping::amount_column,
       &Layout::amount,
       {"amount", "amountusd", "amountinusd", "amountus", "usdamount", "usd"}},
      {"counterparty",
       &Mapping::counterparty_column,
       &Layout::counterparty,
       {"counterparty", "to", "member", "borrower"}},
      {"draws",
       &Mapping::draw_column,
       &Layout::draws,
       {"drawdown", "drawdowns", "draw", "draws", "drawdownamount", "drawamount", "drawdownusd"}},
      {"repayments",
       &Mapping::repay_column,
       &Layout::repayments,
       {"repayment", "repayments", "repay", "repaymentamount", "repayamount", "repaymentusd"}}};
  return kColumns;
}

std::optional<size_t> find_column(const Layout& layout, const Column& column) {
  const std::string& stated = layout.mapping.*column.stated;
  // "Amount" and "Amount ($)" have one key, so the exact heading is looked for first.
  const auto exact = std::ranges::find(layout.headings, stated);
  if (!stated.empty() && exact != layout.headings.end()) return exact - layout.headings.begin();
  for (const auto& key : stated.empty() ? column.known_as : std::vector{heading_key(stated)}) {
    if (const auto found = std::ranges::find(layout.keys, key); found != layout.keys.end()) {
      return found - layout.keys.begin();
    }
  }
  return std::nullopt;
}

bool is_split_by_clerk(const Mapping& mapping) {
  return !mapping.draw_column.empty() || !mapping.repay_column.empty();
}

// A limit is the amount only of a grant. Beside any other operation it is there for information.
std::optional<size_t> find_limits(const Layout& layout) {
  static const Column kLimits{
      "amount",
      &Mapping::amount_column,
      &Layout::amount,
      {"limit", "limitusd", "creditlimit", "limitamount", "facilityamount"}};
  return find_column(layout, kLimits);
}

// Unless the clerk says so, it takes both columns: a lone "Repayment" may well hold dates.
void choose_between_shapes(Layout& layout) {
  const Mapping& mapping = layout.mapping;
  if (!layout.stated_operation.empty()) {
    layout.operation = layout.draws = layout.repayments = std::nullopt;
    if (!layout.amount && fold(layout.stated_operation) == "grant") {
      layout.amount = find_limits(layout);
    }
    return;
  }
  const bool is_joined = (layout.operation && layout.amount) || !mapping.amount_column.empty() ||
                         !mapping.operation_column.empty();
  if (is_split_by_clerk(mapping) || (!is_joined && layout.draws && layout.repayments)) {
    layout.operation = layout.amount = std::nullopt;
  } else {
    layout.draws = layout.repayments = std::nullopt;
  }
}

bool says_where_operations_are(const Mapping& mapping) {
  return is_split_by_clerk(mapping) || !mapping.operation_column.empty();
}

// The parts of a known mapping that nothing stated replaces or contradicts.
Mapping still_standing(Mapping known, const ReadOptions& options) {
  const Mapping& stated = options.mapping;
  const bool is_joined = !stated.amount_column.empty() || !stated.operation_column.empty();
  if (is_joined || !options.operation.empty()) known.draw_column = known.repay_column = "";
  if (is_split_by_clerk(stated) || !options.operation.empty()) known.operation_column = "";
  if (is_split_by_clerk(stated)) known.amount_column = "";
  for (const MappingOption& part : kMappingOptions) {
    const auto is_reused = [&](const MappingOption& other) {
      return !(stated.*other.value).empty() &&
             heading_key(stated.*other.value) == heading_key(known.*part.value);
    };
    if (!(stated.*part.value).empty() || std::ranges::any_of(kMappingOptions, is_reused)) {
      known.*part.value = "";
    }
  }
  return known;
}

Layout layout_at(const Record& record, const ReadOptions& options) {
  Layout layout{.heading_row = record.row,
                .headings = record.cells,
                .mapping = options.mapping,
                .stated_operation = options.operation};
  std::ranges::transform(record.cells, std::back_inserter(layout.keys), heading_key);
  while (!layout.keys.empty() && layout.keys.back().empty()) layout.keys.pop_back();
  const auto known =
      std::ranges::find(options.known_layouts, layout.keys, &KnownLayout::heading_keys);
  if (known != options.known_layouts.end()) {
    layout.remembered = still_standing(known->mapping, options);
  }
  for (const MappingOption& part : kMappingOptions) {
    layout.mapping.*part.value += layout.remembered.*part.value;
  }
  for (const Column& column : columns()) layout.*column.index = find_column(layout, column);
  choose_between_shapes(layout);
  return layout;
}

// A heading that a clerk once stated for other files counts as much as one that is known.
void find_rivals(Layout& layout, const ReadOptions& options) {
  for (const Column& column : columns()) {
    const std::optional<size_t> read = layout.*column.index;
    // Operations and counterparties are compared row by row, and amounts have a wider check.
    const bool is_checked =
        read == layout.reference || read == layout.draws || read == layout.repayments;
    if (!read || !is_checked || !(layout.mapping.*column.stated).empty()) continue;
    std::set<std::string> keys(column.known_as.begin(), column.known_as.end());
    for (const KnownLayout& known : options.known_layouts) {
      keys.insert(heading_key(known.mapping.*column.stated));
    }
    keys.erase("");
    for (size_t other = 0; other < layout.keys.size(); ++other) {
      if (layout.ignores(other) && keys.contains(layout.keys[other])) {
        layout.rivals.emplace_back(other, *read);
      }
    }
  }
}

std::string list_headings(const Layout& layout) {
  std::vector<std::string> listed;
  for (const std::string& heading : layout.headings) {
    if (!heading.empty() && listed.size() < kMaxHeadingsInMessage)
      listed.push_back(in_quotes(heading));
  }
  if (listed.empty()) return "The file has no row of headings.";
  return fmt::format("The headings found are {}.", fmt::join(listed, ", "));
}

auto unclear(std::string why) { return fail("columns_unclear", std::move(why)); }

// A list of limits must not be steered towards the column of draws.
std::string_view advice_on(const Layout& layout) {
  if (!layout.stated_operation.empty()) {
    return "State which holds the reference and the amount. If the list has no references, each "
           "member's name can serve as one, once";
  }
  if (!layout.operation && (layout.counterparty || find_limits(layout))) {
    return "If this is a list of limits to give, state that every row's operation is grant. "
           "Otherwise state which holds the reference, the operation and the amount";
  }
  return "State which holds the reference, the operation and the amount, or which holds draws and "
         "which repayments";
}

Result<> check_stated_operation(const Layout& layout) {
  if (layout.stated_operation.empty()) return {};
  if (says_where_operations_are(layout.mapping)) {
    return unclear("state either every row's operation, or the columns that give it, but not both");
  }
  if (Words(layout.mapping).find(layout.stated_operation)) return {};
  return unclear(in_quotes(layout.stated_operation) +
                 " is not an operation, such as grant or draw");
}

Result<> check_none_is_missing(const Layout& layout) {
  const bool is_split = layout.draws || layout.repayments || is_split_by_clerk(layout.mapping);
  std::vector<std::string> missing;
  for (const Column& column : columns()) {
    if (layout.*column.index) continue;
    if (column.index == &Layout::operation && !layout.stated_operation.empty()) continue;
    const std::string& stated = layout.mapping.*column.stated;
    const bool is_joint = column.index == &Layout::operation || column.index == &Layout::amount;
    if (is_joint && is_split) {
      if (stated.empty()) continue;
      return unclear(
          "state either the operation and amount columns, or those of draws and "
          "repayments, but not both");
    }
    if (!stated.empty()) {
      missing.push_back(in_quotes(stated));
    } else if (is_joint || column.index == &Layout::reference) {
      missing.emplace_back(column.name);
    }
  }
  if (missing.empty()) return {};
  return unclear(fmt::format("no column is headed {}. {} {}", fmt::join(missing, " or "),
                             list_headings(layout), advice_on(layout)));
}

bool is_rival(const Layout& layout, size_t column) {
  static const RE2 kAmounts("amount.*|(?:net|gross)amount|usd|.*usd.*amount.*|.*amount.*usd.*");
  const std::string& key = layout.keys[column];
  // Dollars beside another currency leave no doubt.
  const bool is_dollars = layout.keys[*layout.amount] != "amount";
  return RE2::FullMatch(key, kAmounts) && !key.ends_with("words") &&
         !(is_dollars && unit_in_heading(layout.headings[column]));
}

}  // namespace

std::string Layout::name_of(size_t column) const {
  const bool is_headed = column < keys.size() && !keys[column].empty();
  return is_headed ? in_quotes(headings[column]) : std::to_string(column + 1);
}

// Columns found count first. Then cells without a digit, which tell headings from titles and data.
bool Layout::is_likelier_than(const Layout& other) const {
  const auto likeness = [](const Layout& layout) {
    const auto is_found = [&](const Column& column) { return (layout.*column.index).has_value(); };
    const auto is_wordy = [](const std::string& cell) { return !cell.empty() && !has_digit(cell); };
    return std::tuple(layout.is_complete(), std::ranges::count_if(columns(), is_found),
                      std::ranges::count_if(layout.headings, is_wordy));
  };
  return likeness(*this) > likeness(other);
}

Result<Layout> find_layout(const Records& records, const ReadOptions& options) {
  Layout best;
  PLEDGER_TRY(records([&](const Record& record) {
    Layout candidate = layout_at(record, options);
    if (!record.misquoted && candidate.is_likelier_than(best)) best = std::move(candidate);
    return !best.is_complete() && record.row <= kMaxTitleRows;
  }));
  find_rivals(best, options);
  return best;
}

Result<> check(const Layout& layout) {
  PLEDGER_TRY(check_stated_operation(layout));
  PLEDGER_TRY(check_none_is_missing(layout));
  std::set<size_t> taken;
  for (const Column& column : columns()) {
    const std::optional<size_t> index = layout.*column.index;
    if (!index) continue;
    const std::string& heading = layout.headings[*index];
    const auto namesakes = layout.mapping.*column.stated == heading
                               ? std::ranges::count(layout.headings, heading)
                               : std::ranges::count(layout.keys, heading_key(heading));
    if (namesakes > 1) {
      return unclear(fmt::format("two columns are headed {}: rename the one that is not the {}",
                                 in_quotes(heading), column.name));
    }
    const bool is_name_as_reference =
        column.index == &Layout::counterparty && index == layout.reference;
    if (!taken.insert(*index).second && !is_name_as_reference) {
      return unclear(
          fmt::format("the column {} cannot hold the {} as well", in_quotes(heading), column.name));
    }
  }
  return {};
}

bool looks_like_headings(const Record& record, const Layout& layout) {
  const auto is_wordy = [&](std::optional<size_t> column) {
    return !column || (!is_blank(record.cell(column)) && !has_digit(record.cell(column)));
  };
  if (Words(layout.mapping).find(record.cell(layout.operation))) return false;
  size_t known = 0;
  size_t words = 0;
  for (size_t at = 0; at < record.cells.size(); ++at) {
    const std::string key = heading_key(record.cells[at]);
    if (key.empty()) continue;
    // A row may give only the headings that have moved into a column of amounts, or out of one.
    const size_t was_at = std::ranges::find(layout.keys, key) - layout.keys.begin();
    const bool has_moved =
        was_at < layout.keys.size() && (at >= layout.keys.size() || layout.keys[at] != key);
    if (has_moved && (layout.holds_amounts(at) || layout.holds_amounts(was_at))) return true;
    words += is_dollars(key) ? 0 : 1;
    const auto has_it = [&](const Column& column) {
      return std::ranges::count(column.known_as, key) > 0 ||
             heading_key(layout.mapping.*column.stated) == key;
    };
    known += std::ranges::any_of(columns(), has_it) ? 1 : 0;
  }
  // In another language they are known only by having words wherever a request has a value.
  const std::array values{layout.reference, layout.operation, layout.amount, layout.draws,
                          layout.repayments};
  const bool is_partial = words >= 2 && is_blank(record.cell(layout.reference)) &&
                          std::ranges::none_of(record.cells, has_digit) &&
                          std::ranges::any_of(std::span(values).subspan(2), [&](auto column) {
                            return column && !heading_key(record.cell(column)).empty();
                          });
  return known >= 2 || is_partial || std::ranges::all_of(values, is_wordy);
}

Error which_column(const Layout& layout, size_t read, size_t rival) {
  const auto column = std::ranges::find_if(
      columns(), [&](const Column& each) { return layout.*each.index == read; });
  return unclear(fmt::format("both {} and {} could hold the {}: state which column does",
                             layout.name_of(read), layout.name_of(rival), column->name))
      .value();
}

Result<> check_amount_has_no_rival(const Layout& layout) {
  if (!layout.amount || !layout.mapping.amount_column.empty()) return {};
  for (size_t column = 0; column < layout.keys.size(); ++column) {
    if (layout.ignores(column) && is_rival(layout, column)) {
      return unclear(fmt::format("both {} and {} could be the amounts: state which column is",
                                 in_quotes(layout.headings[*layout.amount]),
                                 in_quotes(layout.headings[column])));
    }
  }
  return {};
}

}  // namespace pledger::sheets
