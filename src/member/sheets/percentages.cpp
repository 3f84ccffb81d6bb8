#include "sheets/percentages.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <cmath>

#include "sheets/text.h"

namespace pledger::sheets {
namespace {

constexpr const char* kPercent = "percent";
constexpr const char* kFraction = "fraction";

// Zero if the text has more than a number, such as a percent sign.
double number_in(const DetailCell& cell) {
  double number = 0;
  return absl::SimpleAtod(absl::StrReplaceAll(cell.text, {{",", "."}}), &number) &&
                 std::isfinite(number)
             ? number
             : 0;
}

double bare_number_in(const DetailCell& cell) {
  return cell.look.flaws.has(Flaw::percentage) ? 0 : number_in(cell);
}

bool may_be_a_fraction(const DetailCell& cell) {
  return bare_number_in(cell) > 0 && !shows_percentages(cell);
}

bool is_usual_as_a_fraction(const DetailCell& cell) {
  return 100 * number_in(cell) < cell.detail->most_usual_percent;
}

std::string percent_in(const DetailCell& cell, bool is_fraction) {
  if (is_fraction && number_in(cell) > 0) return fmt::format("{:.12g}", number_in(cell) * 100);
  return absl::StrReplaceAll(cell.text,
                             {{",", "."}, {" %", ""}, {"\u00A0%", ""}, {"\u202F%", ""}, {"%", ""}});
}

Topic topic_of_rates(const std::string& heading, bool is_usual, bool is_shown, bool file_shows) {
  return topic_of("rates", heading, fmt::format("{} {} {}", is_usual, is_shown, file_shows));
}

std::vector<Topic> all_topics_of_rates(const std::string& heading) {
  std::vector<Topic> topics;
  topics.reserve(8);
  for (unsigned bits = 0; bits < 8; ++bits)
    topics.push_back(topic_of_rates(heading, (bits & 1) != 0, (bits & 2) != 0, (bits & 4) != 0));
  return topics;
}

bool had_fractions(const Answers& saved, const std::string& heading) {
  return std::ranges::any_of(all_topics_of_rates(heading), [&](Topic topic) {
    return saved.contains(topic) && saved.at(topic) == kFraction;
  });
}

}  // namespace

bool shows_percentages(const DetailCell& cell) {
  return cell.detail->kind == Detail::percent && bare_number_in(cell) >= 1;
}

Percentages::Percentages(std::span<const DetailCell* const> cells, const Layout& layout,
                         bool file_shows_percentages, Doubts& doubts) {
  const size_t column = cells.front()->column;
  const std::string heading = fold(layout.headings[column]);
  const bool has_sign = absl::StrContains(heading, '%');
  const auto plain =
      std::ranges::find_if(cells, [](const DetailCell* cell) { return shows_percentages(*cell); });
  const bool is_shown = has_sign || plain != cells.end();
  const auto fact = [&](const DetailCell& cell) {
    return fmt::format("Column {} has {}", layout.name_of(column), in_quotes(cell.text));
  };
  const bool is_contradicted = plain != cells.end() && had_fractions(layout.known.answers, heading);
  for (const DetailCell* cell : cells) {
    const bool is_usual = is_usual_as_a_fraction(*cell);
    if (!may_be_a_fraction(*cell) || (is_shown && !is_usual && !is_contradicted) ||
        fractions_.contains(is_usual)) {
      continue;
    }
    const Topic topic = topic_of_rates(heading, is_usual, is_shown, file_shows_percentages);
    fractions_[is_usual] = doubts.raise(is_contradicted ? doubts.of_this_file(topic) : topic, [&] {
      return Doubt{.fact = fact(*cell),
                   .question = fmt::format("Is that {}% (percent) or {}% (fraction)?",
                                           percent_in(*cell, false), percent_in(*cell, true)),
                   .choices = {kPercent, kFraction},
                   .is_of_file = true};
    });
  }
  if (is_contradicted) {
    doubts.raise(doubts.of_this_file(topic_of("no fraction", heading)), [&] {
      return Doubt{.fact = fact(**plain) + ", where earlier files had fractions",
                   .question = fmt::format("Is that {}%? If it is a slip, put it right first.",
                                           percent_in(**plain, false)),
                   .choices = {kPercent},
                   .is_of_file = true};
    });
    for (const Topic topic : all_topics_of_rates(heading)) doubts.forget(topic);
  }
  const DetailCell& most =
      *std::ranges::max(cells, {}, [](const DetailCell* cell) { return bare_number_in(*cell); });
  if (has_sign || bare_number_in(most) <= most.detail->most_usual_percent) return;
  doubts.raise(topic_of("high rate", heading, most.text), [&] {
    return Doubt{.fact = fact(most),
                 .question = fmt::format("Is that {}%? A sum of money or basis points cannot be "
                                         "entered here, so write those as a percentage.",
                                         percent_in(most, false)),
                 .choices = {kPercent},
                 .is_of_file = true};
  });
}

std::string Percentages::read(const DetailCell& cell, const Doubts& doubts) const {
  const auto doubt = fractions_.find(is_usual_as_a_fraction(cell));
  return percent_in(cell, cell.look.flaws.has(Flaw::percentage) ||
                              (may_be_a_fraction(cell) && doubt != fractions_.end() &&
                               doubts.answer_to(doubt->second) == kFraction));
}

}  // namespace pledger::sheets
