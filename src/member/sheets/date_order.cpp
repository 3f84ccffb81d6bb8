#include "sheets/date_order.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <re2/re2.h>

#include "sheets/text.h"
#include "sheets/vocabulary.h"

namespace pledger::sheets {
namespace {

constexpr size_t kYearFirst = 2;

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

// `excluded` are the orders that the clerk cannot choose.
Doubt doubt_of_date(const DetailCell& cell, DateOrders excluded, const Layout& layout) {
  Doubt doubt{.fact = fmt::format("Column {} has the date {}", layout.name_of(cell.column),
                                  in_quotes(cell.text)),
              .is_of_file = true};
  const DateReadings readings = readings_of_date(cell.text, false);
  std::vector<std::string> shown;
  for (size_t order = 0; order < readings.size(); ++order) {
    if (excluded[order]) continue;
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

// Those under which the text is no date, if it is one under another.
DateOrders orders_ruled_out_by(std::string_view date) {
  static const RE2 kLedByNumbers(R"(^\d\d?[-/.] ?\d\d?[-/.].{2,24}$)");
  if (!RE2::PartialMatch(date, kLedByNumbers)) return {};
  const DateReadings readings = readings_of_date(date, false);
  DateOrders ruled_out;
  for (size_t order = 0; order < readings.size(); ++order)
    ruled_out[order] = readings[order].empty();
  // 31/02/27 is more likely a slip than a day in 2031.
  return ruled_out[0] && ruled_out[1] ? DateOrders() : ruled_out;
}

bool is_ambiguous(const DetailCell* cell) {
  const DateReadings readings = readings_of_date(cell->text, false);
  std::set<std::string> days(readings.begin(), readings.end());
  days.erase("");
  return days.size() > 1;
}

// Under any topic, since dates that are written a little otherwise seldom have another order.
DateOrders orders_in(const Answers& saved) {
  DateOrders orders;
  for (const auto& [topic, answer] : saved) {
    if (const size_t order = order_named(answer); order < orders.size()) orders.set(order);
  }
  return orders;
}

// The order that words such as "DD/MM/YYYY" or "TT.MM.JJ" spell out, and those words.
std::optional<std::pair<size_t, std::string>> order_spelt_out_in(std::string_view cell) {
  static const RE2 kOrders(
      fmt::format(R"((?i)\b(?:({day}{gap}{month}{gap}{year})|({month}{gap}{day}{gap}{year})|)"
                  R"(((?:yy|jj|aa){gap}{month}{gap}{day}))\b)",
                  fmt::arg("day", "(?:dd?|tt|jj|gg|day)"), fmt::arg("month", "(?:mm?|month)"),
                  fmt::arg("year", "(?:y{2,4}|j{2,4}|a{2,4}|year)"), fmt::arg("gap", " ?[-/.] ?")));
  std::array<std::string, kDateOrders.size()> words;
  if (!RE2::PartialMatch(cell, kOrders, words.data(), &words[1], &words[2])) return std::nullopt;
  const auto* found = std::ranges::find_if_not(words, &std::string::empty);
  return std::pair(size_t(found - words.begin()), *found);
}

// The one cell that leaves a column a single order may be a slip, if another column rules that out.
std::optional<DoubtId> doubt_if_disputed(std::span<const DetailCell* const> cells,
                                         DateOrders ruled_out, const DateOrder::Locale& locale,
                                         Topic topic, const Layout& layout, Doubts& doubts) {
  size_t order = 0;
  while (order < ruled_out.size() && ruled_out[order]) ++order;
  const auto ambiguous = std::ranges::find_if(cells, is_ambiguous);
  if (order == ruled_out.size() || locale.against[order].empty() || ambiguous == cells.end())
    return std::nullopt;
  return doubts.raise(doubts.of_this_file(topic), [&] {
    Doubt doubt = doubt_of_date(**ambiguous, orders_ruled_out_by((*ambiguous)->text), layout);
    doubt.fact = fmt::format("One column suggests {} dates, which {} contradicts. {}",
                             kDateOrders[order], locale.against[order], doubt.fact);
    return doubt;
  });
}

}  // namespace

void DateOrder::Locale::look_at(std::string_view cell, size_t row) {
  // A title or a remark has its date among words. A code such as "A-25-03-27" has none.
  static const RE2 kDate(
      R"((?:^|[^\w./-])(\d\d?[-/.] ?\d\d?[-/.] ?(?:\d{4}|\d\d))\b(?:$|[^./-]|.\D|.$))");
  constexpr size_t kLongestCellBytes = 1'024;
  constexpr size_t kShortestDateBytes = 6;
  if (cell.size() < kShortestDateBytes) return;
  cell = cell.substr(0, kLongestCellBytes);
  const auto note = [row](DateOrders orders, std::string_view text, auto& places) {
    for (size_t order = 0; order < places.size(); ++order) {
      if (!orders[order] || !places[order].empty()) continue;
      places[order] = fmt::format("{} in {}", in_quotes(text),
                                  row > 0 ? fmt::format("row {}", row) : "the sheet's name");
    }
  };
  re2::StringPiece rest = cell;
  for (std::string date; RE2::FindAndConsume(&rest, kDate, &date);)
    note(orders_ruled_out_by(date), date, against);
  if (const auto spelt_out = order_spelt_out_in(cell)) {
    const DateOrders order = DateOrders().set(spelt_out->first);
    note(order, spelt_out->second, announced);
    note(~order, spelt_out->second, against);
  }
}

DateOrder::DateOrder(std::span<const DetailCell* const> cells, const Layout& layout,
                     const Locale& locale, Doubts& doubts) {
  std::vector<const DetailCell*> as_text;
  auto against = locale.against;
  unsigned style = 0;
  for (const DetailCell* cell : cells) {
    if (days_among(readings_of_date(cell->text, cell->look.flaws.has(Flaw::date))) == 1) continue;
    as_text.push_back(cell);
    ruled_out_ |= orders_ruled_out_by(cell->text);
    const DateOrders unlikely = ruled_out_ | orders_that_make_it_long_past(cell->text);
    for (size_t order = 0; order < against.size(); ++order) {
      if (unlikely[order] && against[order].empty()) against[order] = in_quotes(cell->text);
    }
    style |= style_of(cell->text);
  }
  if (as_text.empty()) return;
  has_dates_as_text_ = true;
  const auto topic_for = [&](unsigned written) {
    return topic_of("dates", layout.key_of(as_text[0]->column),
                    fmt::format("{} {:d} {} 0", pattern_of(as_text[0]->text).substr(0, 3),
                                locale.separator, written));
  };
  const auto first_unclear = [&](DateOrders excluded) {
    return std::ranges::find_if(as_text, [&](const DetailCell* cell) {
      return days_among(readings_of_date(cell->text, false), excluded) > 1;
    });
  };
  const Topic topic = topic_for(style);
  const Answers& saved = layout.known.answers;
  const size_t own = order_named(saved.contains(topic) ? saved.at(topic) : "");
  // Another cell can only contradict an order that some date of the column depends on.
  const auto is_in_question = [&](size_t order) {
    if (ruled_out_[order] && !locale.announced[order].empty()) return true;
    if (own == kDateOrders.size()) return ruled_out_[order] && orders_in(saved)[order];
    return order == own && (ruled_out_[order] || std::ranges::any_of(as_text, is_ambiguous));
  };
  size_t old = 0;
  while (old < against.size() && (against[old].empty() || !is_in_question(old))) ++old;
  if (old == against.size()) {
    const auto unclear = first_unclear(ruled_out_);
    if (unclear == as_text.end()) {
      doubt_ = doubt_if_disputed(as_text, ruled_out_, locale, topic, layout, doubts);
      return;
    }
    const bool has_had_two = orders_in(saved).count() > 1;
    doubt_ = doubts.raise(has_had_two ? doubts.of_this_file(topic) : topic, [&] {
      Doubt doubt = doubt_of_date(**unclear, ruled_out_, layout);
      if (has_had_two) doubt.fact.insert(0, "Earlier files have had two orders of dates. ");
      return doubt;
    });
    doubts.save_also_as(*doubt_, doubts.of_this_file(topic));
    return;
  }
  // If the old order stands, the cells that rule it out are slips, and their rows are bad.
  DateOrders excluded = ruled_out_;
  excluded.reset(old);
  if (excluded.count() == excluded.size() - 1)
    excluded = DateOrders().set(kYearFirst, old != kYearFirst);
  const auto unclear = first_unclear(excluded);
  doubt_ = doubts.raise(doubts.of_this_file(topic), [&] {
    Doubt doubt =
        doubt_of_date(unclear != as_text.end() ? **unclear : *as_text[0], excluded, layout);
    const std::string& words = locale.announced[old];
    doubt.fact = fmt::format("{} {} dates, which {} contradicts. {}",
                             words.empty() ? "Earlier files had" : words + " announces",
                             kDateOrders[old], against[old], doubt.fact);
    return doubt;
  });
  doubts.save_also_as(*doubt_, topic);
  if (orders_in(saved)[old])
    doubts.remember(topic_of("earlier order", kDateOrders[old]), kDateOrders[old]);
  for (unsigned written = 0; written <= (kUnpadded | kShortYear); ++written) {
    if (written != style) doubts.forget(topic_for(written));
  }
}

Result<std::string> DateOrder::read(const DetailCell& cell, const Doubts& doubts) const {
  const bool is_serial = cell.look.flaws.has(Flaw::date);
  // A spreadsheet that expects another order turns the dates that it can, and leaves the rest text.
  if (is_serial && has_dates_as_text_) {
    return fail("bad_rows",
                "is among dates that are text, so its day and month may have been swapped");
  }
  const DateReadings readings = readings_of_date(cell.text, is_serial);
  if (!doubt_ && ruled_out_.all() && days_among(readings) > 1) {
    return fail("bad_rows", "is among dates with the day first and dates with the month first");
  }
  size_t order = doubt_ ? order_named(doubts.answer_to(*doubt_)) : 0;
  while (!doubt_ && order + 1 < readings.size() && ruled_out_[order]) ++order;
  if (readings.at(order).empty()) {
    return fail("bad_rows",
                days_among(readings) > 1
                    ? fmt::format("is no {} date, as the others are", kDateOrders[order])
                    : "is not a day such as 2027-04-08");
  }
  return readings[order];
}

}  // namespace pledger::sheets
