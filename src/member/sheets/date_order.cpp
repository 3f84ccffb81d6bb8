#include "sheets/date_order.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <re2/re2.h>

#include "sheets/text.h"
#include "sheets/vocabulary.h"

namespace pledger::sheets {
namespace {

size_t order_named(std::string_view name) {
  return std::ranges::find(kDateOrders, name) - kDateOrders.begin();
}

// How many different days the readings are, but for those that are ruled out.
size_t days_among(const DateReadings& readings, DateOrders ruled_out = {}) {
  std::set<std::string_view> days;
  for (size_t order = 0; order < readings.size(); ++order) {
    if (!ruled_out[order]) days.insert(readings[order]);
  }
  return days.size();
}

Doubt doubt_of_date(const DetailCell& cell, DateOrders ruled_out, const Layout& layout) {
  Doubt doubt{.fact = fmt::format("Column {} has the date {}", layout.name_of(cell.column),
                                  in_quotes(cell.text)),
              .is_of_file = true};
  const DateReadings readings = readings_of_date(cell.text, false);
  std::vector<std::string> shown;
  for (size_t order = 0; order < readings.size(); ++order) {
    if (ruled_out[order]) continue;
    doubt.choices.emplace_back(kDateOrders[order]);
    shown.push_back(fmt::format("{} ({})", readings[order].empty() ? "a slip" : readings[order],
                                kDateOrders[order]));
  }
  doubt.question = fmt::format("Is that {}?", fmt::join(shown, " or "));
  return doubt;
}

// As the day first makes of 28-04-08. A clerk may say so, but no saved answer.
DateOrders orders_that_make_it_long_past(std::string_view cell) {
  const DateReadings readings = readings_of_date(cell, false);
  const std::string earliest = std::to_string(2000 + kLeastShortYear);
  DateOrders orders;
  for (size_t order = 0; order < readings.size(); ++order)
    orders[order] = !readings[order].empty() && readings[order] < earliest;
  return orders;
}

// How dates are written, beside their separator.
constexpr unsigned kUnpadded = 1;
constexpr unsigned kShortYear = 2;

unsigned style_of(const std::string& date) {
  static const RE2 kOneDigit(R"(^(?:\d\d\D+)?\d\D)");
  static const RE2 kFullYear(R"(\d{4})");
  return (RE2::PartialMatch(date, kOneDigit) ? kUnpadded : 0) |
         (RE2::PartialMatch(date, kFullYear) ? 0 : kShortYear);
}

}  // namespace

DateOrders orders_ruled_out_by(std::string_view cell) {
  static const RE2 kLedByNumbers(R"(^\d\d?[-/.] ?\d\d?[-/.].{2,24}$)");
  if (cell.empty() || !absl::ascii_isdigit(cell[0]) || !RE2::PartialMatch(cell, kLedByNumbers)) {
    return {};
  }
  const DateReadings readings = readings_of_date(cell, false);
  DateOrders ruled_out;
  for (size_t order = 0; order < readings.size(); ++order)
    ruled_out[order] = readings[order].empty();
  // 31/02/27 is more likely a slip than a day in 2031.
  return ruled_out[0] && ruled_out[1] ? DateOrders() : ruled_out;
}

DateOrder::DateOrder(std::span<const DetailCell* const> cells, const Layout& layout, Locale locale,
                     Doubts& doubts) {
  std::vector<const DetailCell*> as_text;
  unsigned style = 0;
  for (const DetailCell* cell : cells) {
    if (days_among(readings_of_date(cell->text, cell->look.flaws.has(Flaw::date))) == 1) continue;
    as_text.push_back(cell);
    ruled_out_ |= orders_ruled_out_by(cell->text);
    locale.ruled_out |= orders_that_make_it_long_past(cell->text);
    style |= style_of(cell->text);
  }
  if (as_text.empty()) return;
  has_dates_as_text_ = true;
  const auto topic = [&](unsigned written, DateOrders against = {}) {
    return topic_of("dates", layout.key_of(as_text[0]->column),
                    fmt::format("{} {:d} {} {}", pattern_of(as_text[0]->text).substr(0, 3),
                                locale.separator, written, against.to_ulong()));
  };
  const Answers& saved = layout.known.answers;
  locale.ruled_out |= ruled_out_;
  const auto is_contradicted = [&](Topic each) {
    const size_t order = order_named(saved.contains(each) ? saved.at(each) : "");
    return order < kDateOrders.size() && locale.ruled_out[order];
  };
  for (unsigned written = 0; written <= (kUnpadded | kShortYear); ++written) {
    for (unsigned against = 0; against < 1U << kDateOrders.size(); ++against) {
      // A clerk may answer against the other columns, and is not asked about the same ones again.
      const Topic each = topic(written, against);
      if (locale.ruled_out != against && is_contradicted(each)) doubts.forget(each);
    }
  }
  const auto unclear = std::ranges::find_if(as_text, [&](const DetailCell* cell) {
    return days_among(readings_of_date(cell->text, false), ruled_out_) > 1;
  });
  if (unclear == as_text.end()) return;
  const Topic plain = topic(style);
  const bool stands = saved.contains(plain) && !is_contradicted(plain);
  doubt_ = doubts.raise(stands ? plain : topic(style, locale.ruled_out),
                        [&] { return doubt_of_date(**unclear, ruled_out_, layout); });
  doubts.save_also_as(*doubt_, plain);
}

Result<std::string> DateOrder::read(const DetailCell& cell, const Doubts& doubts) const {
  const bool is_serial = cell.look.flaws.has(Flaw::date);
  // A spreadsheet that expects another order turns the dates that it can, and leaves the rest text.
  if (is_serial && has_dates_as_text_) {
    return fail("bad_rows",
                "is among dates that are text, so its day and month may have been swapped");
  }
  const DateReadings readings = readings_of_date(cell.text, is_serial);
  if (ruled_out_.all() && days_among(readings) > 1) {
    return fail("bad_rows", "is among dates with the day first and dates with the month first");
  }
  size_t order = doubt_ ? order_named(doubts.answer_to(*doubt_)) : 0;
  while (order + 1 < readings.size() && ruled_out_[order]) ++order;
  if (readings.at(order).empty()) return fail("bad_rows", "is not a day such as 2027-04-08");
  return readings[order];
}

}  // namespace pledger::sheets
