#include "contracts/pool/files/detail_columns.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <re2/re2.h>

#include "contracts/pool/rules/details_json.h"
#include "sheets/dates.h"
#include "sheets/text.h"

namespace pledger::sheets {

struct DetailField {
  enum Kind : uint8_t { date, money, percent, days, text };
  enum Use : uint8_t {
    borrowing = 1,
    payback = 2,
    acceptance = 4,
    terms = 8,
    extension = 16,
    wire = 32
  };

  std::string name;
  Kind kind{};
  unsigned uses = 0;
  std::vector<std::string> headings;  // As `heading_key` gives them, and the best first.
};

namespace {

const std::vector<DetailField>& detail_fields() {
  using F = DetailField;
  static const std::vector<DetailField> kFields{
      {"due",
       F::date,
       F::borrowing | F::extension,
       {"newduedate", "duedate", "maturitydate", "datedue", "netduedate", "paymentduedate", "dueon",
        "maturity", "due"}},
      {"value_date", F::date, F::payback | F::wire | F::acceptance, {"valuedate"}},
      {"loan", F::text, F::payback | F::wire | F::extension, {"loanid", "loan"}},
      {"invoice",
       F::text,
       F::payback | F::wire | F::extension,
       {"invoice", "invoicenumber", "invoiceno"}},
      {"interest", F::money, F::payback, {"interest"}},
      {"fees", F::money, F::payback, {"fees", "fee"}},
      {"rate", F::percent, F::terms, {"rate", "interestrate"}},
      {"basis", F::text, F::terms, {"basis", "daycount"}},
      {"late_margin", F::percent, F::terms, {"latemargin"}},
      {"fee", F::percent, F::terms, {"fee"}},
      {"tenor", F::days, F::terms, {"tenor", "tenordays"}},
      {"expiry", F::date, F::terms, {"expiry", "expirydate"}},
      {"utc_offset", F::text, F::terms, {"utcoffset"}}};
  return kFields;
}

// Formats such as dd/mm/yyyy and 0.00% count as unknown, since no amount can have them.
bool is_sound(const Look& look, DetailField::Kind kind) {
  using enum Flaw;
  const auto has = [&](Flaw flaw) { return look.flaws.has(flaw); };
  constexpr std::array kUnsound{hidden_column, struck_out, no_result, stale_result,
                                error,         unseen,     rounded};
  if (std::ranges::any_of(kUnsound, has)) return false;
  if (has(date)) return kind == DetailField::date;
  return has(percentage) ? kind == DetailField::percent : !has(unknown_format);
}

constexpr const char* kFraction = "fraction";

// None if it has a percent sign.
std::optional<double> number_in(const std::string& text) {
  double number = 0;
  if (!absl::SimpleAtod(absl::StrReplaceAll(text, {{",", "."}}), &number)) return std::nullopt;
  return number;
}

Result<Bytes> pack_stated(std::span<const StatedDetail> stated, pool::Operation operation) {
  document::Json object = document::Json::object();
  for (const auto& [name, value] : stated) {
    object[name] = name == "tenor" ? document::parse_untrusted(value) : document::Json(value);
  }
  const bool names_invoice = object.erase("invoice") > 0;
  document::Reader in(std::move(object));
  pool::Details details = pool::details_in(in);
  if (names_invoice && !details.loan) details.loan.emplace();
  if (operation == pool::Operation::reverse) details.payback.emplace();
  return in.check().map([&] { return pack(details); });
}

}  // namespace

Result<> DetailColumns::begin(const Layout& layout) {
  for (const DetailField& field : detail_fields()) {
    const auto stated = layout.mapping.find(field.name + "_column");
    for (const std::string& key : stated != layout.mapping.end()
                                      ? std::vector{heading_key(stated->second)}
                                      : field.headings) {
      const size_t place = std::ranges::find(layout.keys, key) - layout.keys.begin();
      if (place == layout.keys.size() || !layout.ignores(place)) continue;
      columns_.push_back({&field, place, layout.headings[place]});
      break;
    }
    if (stated != layout.mapping.end() && (columns_.empty() || columns_.back().field != &field)) {
      return fail("columns_unclear", "no other column is headed " + in_quotes(stated->second));
    }
  }
  if (!has_loans_) columns_.clear();
  return {};
}

void DetailColumns::look_at(const Record& record) {
  for (Found& column : columns_) {
    const std::string_view text = record.cell(column.place).substr(0, kMaxReadCellBytes);
    const Look look = record.look(column.place);
    if (is_blank(text)) continue;
    Cell& cell = column.cells[record.row] = {
        std::string(text), look.is_number, look.flaws.has(Flaw::date),
        look.flaws.has(Flaw::percentage), is_sound(look, column.field->kind)};
    absl::StripAsciiWhitespace(&cell.text);
    if (cell.text.starts_with('\'')) cell.text.erase(0, 1);  // A result's guard.
  }
}

unsigned DetailColumns::use_of(const Order& order) const {
  switch (order.operation) {
    case pool::Operation::pay:
      if (order.is_wire) return DetailField::wire;
      return is_bank_ && !order.draws_first ? DetailField::payback : DetailField::borrowing;
    case pool::Operation::accept:
      return DetailField::acceptance;
    case pool::Operation::terms:
      return DetailField::terms;
    case pool::Operation::extend:
      return DetailField::extension;
    default:
      return 0;
  }
}

void DetailColumns::doubt(const Layout& layout, const std::vector<Line>& lines, Doubts& doubts) {
  const Words words(*layout.form, layout.mapping);
  for (Found& column : columns_) {
    std::vector<const Cell*> used;
    for (const Line& line : lines) {
      const auto cell = column.cells.find(line.number);
      if (cell == column.cells.end() || line.texts.empty() || line.texts[kCounterparty].empty())
        continue;
      const Verb* verb =
          words.find(layout.stated_operation.empty() ? line.operation : layout.stated_operation);
      const unsigned use = column.field->uses &
                           use_of(verb != nullptr ? order_of(*verb) : Order{pool::Operation::pay});
      if (use == 0) continue;
      used.push_back(&cell->second);
      // A bank's own systems have loan numbers and interest of their own.
      if ((use & (DetailField::payback | DetailField::wire | DetailField::acceptance)) == 0)
        continue;
      column.whether_to_read = doubts.raise(topic_of("detail", layout.key_of(column.place)), [&] {
        return Doubt{.fact = fmt::format("Column {} has {}", layout.name_of(column.place),
                                         in_quotes(cell->second.text)),
                     .question = fmt::format("Is that to be booked as the {}?{}",
                                             absl::StrReplaceAll(column.field->name, {{"_", " "}}),
                                             column.field->kind == DetailField::money
                                                 ? " A payback's amount is only its principal."
                                                 : ""),
                     .choices = {kYes, "no"},
                     .is_of_file = true};
      });
    }
    if (column.field->kind == DetailField::date) doubt_order(layout, used, column, doubts);
    if (column.field->kind == DetailField::percent) doubt_unit(layout, used, column, doubts);
  }
}

// One day above 12 settles the order of a whole column, whatever an earlier file had.
void DetailColumns::doubt_order(const Layout& layout, std::span<const Cell* const> cells,
                                Found& column, Doubts& doubts) {
  std::array<bool, 2> is_proved{};
  const Cell* unclear = nullptr;
  bool has_any = false;
  for (const Cell* cell : cells) {
    const auto [day_first, month_first] = readings_of_date(cell->text, cell->is_date);
    has_any |= !day_first.empty() || !month_first.empty();
    if (day_first == month_first) continue;
    column.has_dates_as_text = true;
    if (day_first.empty() || month_first.empty()) {
      is_proved.at(day_first.empty() ? 1 : 0) = true;
    } else if (unclear == nullptr) {
      unclear = cell;
    }
  }
  column.is_declined =
      !has_any && layout.key_of(column.place) == "due";  // It is the sum that is due.
  if (is_proved[0] != is_proved[1]) column.order = is_proved[0] ? 0 : 1;
  if (unclear == nullptr || is_proved[0] || is_proved[1]) return;
  column.which_order = doubts.raise(topic_of("dates", layout.key_of(column.place)), [&] {
    const auto [day_first, month_first] = readings_of_date(unclear->text, false);
    return Doubt{.fact = fmt::format("Column {} has the date {}", layout.name_of(column.place),
                                     in_quotes(unclear->text)),
                 .question = fmt::format("Is that {} (day-first) or {} (month-first)?", day_first,
                                         month_first),
                 .choices = {kDateOrders.begin(), kDateOrders.end()},
                 .is_of_file = true};
  });
}

// Loan systems export 6.5% as 0.065. A number from 1 up shows that the column has percentages.
void DetailColumns::doubt_unit(const Layout& layout, std::span<const Cell* const> cells,
                               Found& column, Doubts& doubts) {
  const Cell* unclear = nullptr;
  for (const Cell* cell : cells) {
    const std::optional<double> number = number_in(cell->text);
    if (cell->is_percentage || number <= 0) continue;
    if (number >= 1) return;
    if (unclear == nullptr) unclear = cell;
  }
  if (unclear == nullptr) return;
  column.which_unit = doubts.raise(topic_of("rates", layout.key_of(column.place)), [&] {
    return Doubt{.fact = fmt::format("Column {} has {}", layout.name_of(column.place),
                                     in_quotes(unclear->text)),
                 .question = fmt::format("Is that {}% (percent) or {}% (fraction)?",
                                         percent_in(*unclear, false), percent_in(*unclear, true)),
                 .choices = {"percent", kFraction},
                 .is_of_file = true};
  });
}

void DetailColumns::take_answers(const Doubts& doubts) {
  for (Found& column : columns_) {
    column.is_declined |=
        column.whether_to_read && doubts.answer_to(*column.whether_to_read) != kYes;
    column.has_fractions = column.which_unit && doubts.answer_to(*column.which_unit) == kFraction;
    if (column.which_order)
      column.order = doubts.answer_to(*column.which_order) == kDateOrders[0] ? 0 : 1;
  }
}

// A spreadsheet that expects the other order turns those dates that it can, and leaves the rest
// text.
Result<std::string> DetailColumns::date_in(const Cell& cell, const Found& column) {
  const auto readings = readings_of_date(cell.text, cell.is_date);
  if (cell.is_date && column.has_dates_as_text) {
    return fail("bad_rows",
                "is among dates that are text, so its day and month may have been swapped");
  }
  if (readings[0] != readings[1] && !column.order) {
    return fail("bad_rows", "is among dates with the day first and dates with the month first");
  }
  const std::string& day = readings.at(column.order.value_or(0));
  if (pool::parse_date(day)) return day;
  return fail("bad_rows", "is not a day such as 2027-04-08");
}

std::string DetailColumns::percent_in(const Cell& cell, bool may_be_fraction) {
  const std::optional<double> number = number_in(cell.text);
  if (number && (cell.is_percentage || may_be_fraction))
    return fmt::format("{:.12g}", *number * 100);
  return absl::StrReplaceAll(cell.text,
                             {{",", "."}, {" %", ""}, {"\u00A0%", ""}, {"\u202F%", ""}, {"%", ""}});
}

Result<std::string> DetailColumns::value_in(const Cell& cell, const Found& column,
                                            const Reading& reading) {
  if (!cell.is_sound)
    return fail("bad_rows", "may not be what the spreadsheet shows: clear its format");
  const bool has_comma = reading.number_format == NumberFormat::decimal_comma && !cell.is_number;
  switch (column.field->kind) {
    case DetailField::date:
      return date_in(cell, column);
    case DetailField::money:
      if (cell.text.find_first_not_of("$0.,-") == std::string::npos) return "0.00";
      return bare_number(cell.text)
          .and_then([&](const std::string& number) {
            return read_amount(
                number, has_comma ? NumberFormat::decimal_comma : NumberFormat::decimal_point,
                reading.unit);
          })
          .map([](notes::Amount amount) { return to_string(amount); });
    case DetailField::percent:
      return percent_in(cell, column.has_fractions);
    case DetailField::days: {
      std::string days;  // Three zeros could be thousands.
      return RE2::FullMatch(cell.text, R"((?i)(\d+)(?:[.,]00?)?(?: ?days)?)", &days) ? days
                                                                                     : cell.text;
    }
    default:
      return cell.text;
  }
}

DetailColumns::Read DetailColumns::read(uint32_t row, const Order& order, const Reading& reading) {
  Read read;
  for (Found& column : columns_) {
    const auto cell = column.cells.find(row);
    if (cell == column.cells.end() || column.is_declined ||
        (column.field->uses & use_of(order)) == 0)
      continue;
    column.has_been_read = true;
    const Result<std::string> value = value_in(cell->second, column, reading);
    read.stated.push_back({column.field->name, value.value_or(cell->second.text)});
    if (value) continue;
    read.problem = fmt::format("{} under {} {}", in_quotes(cell->second.text),
                               in_quotes(column.heading), value.error().message);
  }
  if (!read.problem.empty() || (read.stated.empty() && order.operation != pool::Operation::reverse))
    return read;
  Result<Bytes> packed = pack_stated(read.stated, order.operation);
  packed ? void(read.packed = std::move(*packed)) : void(read.problem = packed.error().message);
  return read;
}

bool DetailColumns::has_read(const std::string& heading) const {
  return std::ranges::any_of(columns_, [&](const Found& column) {
    return column.has_been_read && column.heading == heading;
  });
}

}  // namespace pledger::sheets
