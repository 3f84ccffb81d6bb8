#include "sheets/guess.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <re2/re2.h>

#include <set>

#include "sheets/text.h"
#include "sheets/vocabulary.h"

namespace pledger::sheets {
namespace {

constexpr size_t kRowsSampled = 200;
constexpr size_t kColumnsSampled = 256;
constexpr size_t kLongestSampleBytes = 64;
constexpr size_t kRivalsNamed = 4;

// What the first rows have in one column.
struct Sample {
  size_t filled = 0;
  size_t numbers = 0;  // Other than zero.
  size_t with_decimals = 0;
  size_t codes = 0;  // Cells with a digit that are neither dates nor have decimals.
  std::set<std::string> distinct;
  std::string first;

  void add(const std::string& cell) {
    static const RE2 kDecimals(R"(.*[.,]\d+\D*)");
    if (cell.size() > kLongestSampleBytes || is_blank(cell)) return;
    if (filled++ == 0) first = cell;
    if (!has_digit(cell) || is_a_date(fold(cell))) return;
    const bool is_number = is_a_number(cell);
    const bool has_decimals = is_number && RE2::FullMatch(cell, kDecimals);
    numbers += is_number && cell.find_first_of("123456789") != cell.npos;
    with_decimals += has_decimals;
    codes += !has_decimals;
    distinct.insert(cell);
  }
};

struct Samples {
  size_t rows = 0;  // Without those that are as bare as a total or a group's name.
  std::vector<Sample> columns;
};

Result<Samples> sample(const Records& records, const Layout& layout) {
  Samples samples{.columns = std::vector<Sample>(std::min(layout.keys.size(), kColumnsSampled))};
  std::vector<std::vector<std::string>> rows;
  const auto filled = [](const auto& cells) {
    return std::ssize(cells) - std::ranges::count(cells, "");
  };
  ptrdiff_t most_filled = 0;
  PLEDGER_TRY(records([&](const Record& record) {
    if (record.row <= layout.heading_row || std::ranges::none_of(record.cells, has_digit))
      return true;
    std::vector<std::string>& cells = rows.emplace_back(samples.columns.size());
    for (size_t at = 0; at < cells.size(); ++at) {
      cells[at] = record.cell(at).substr(0, kLongestSampleBytes + 1);
    }
    most_filled = std::max(most_filled, filled(cells));
    return rows.size() < kRowsSampled;
  }));
  for (const std::vector<std::string>& cells : rows) {
    if (2 * filled(cells) <= most_filled) continue;
    ++samples.rows;
    for (size_t at = 0; at < cells.size(); ++at) samples.columns[at].add(cells[at]);
  }
  return samples;
}

// The columns that could as well be the one that is read, and about which no clerk has decided.
// A heading that a clerk once stated for other files counts as much as one that is known.
std::vector<size_t> rivals_of(const Layout& layout, const Column& column, size_t read,
                              std::span<const Profile> profiles) {
  const bool is_known = layout.known.mapping.contains(column.option());
  // The contract compares two columns of words row by row.
  const bool is_of_words = column.holds == Holds::operation || column.holds == Holds::text;
  if (is_of_words || (layout.mapping.contains(column.option()) && !is_known)) return {};
  const RE2 pattern(column.rivals);
  // Dollars beside another currency leave no doubt.
  const bool says_dollars = layout.key_of(read).find("usd") != std::string::npos;
  std::vector<size_t> rivals;
  for (size_t at = 0; at < std::min(layout.keys.size(), kColumnsSampled); ++at) {
    const std::string& key = layout.keys[at];
    if (key.empty() || !layout.ignores(at) ||
        (is_known && std::ranges::count(layout.known.headings, key) > 0) ||
        (says_dollars && std::ranges::any_of(words_in(layout.headings[at]), is_other_currency))) {
      continue;
    }
    const auto was_stated = [&](const Profile& profile) {
      const auto stated = profile.mapping.find(column.option());
      return stated != profile.mapping.end() && heading_key(stated->second) == key;
    };
    if (RE2::FullMatch(key, pattern) || std::ranges::count(column.headings, key) > 0 ||
        std::ranges::any_of(profiles, was_stated)) {
      rivals.push_back(at);
    }
  }
  return rivals;
}

// A rival that only repeats the column is none.
Result<bool> any_differs(const Records& records, const Layout& layout, size_t read,
                         const std::vector<size_t>& rivals) {
  bool differs = false;
  if (rivals.empty()) return differs;
  PLEDGER_TRY(records([&](const Record& record) {
    differs = record.row > layout.heading_row && std::ranges::any_of(rivals, [&](size_t rival) {
                return has_digit(record.cell(rival)) &&
                       fold(record.cell(rival)) != fold(record.cell(read));
              });
    return !differs;
  }));
  return differs;
}

// Its place among the column's hints, counted from the worst. It is 0 if the heading fits none.
ptrdiff_t rank_of_heading(const Column& column, const std::string& key) {
  return column.hints.end() - std::ranges::find_if(column.hints, [&](const std::string& pattern) {
           return RE2::FullMatch(key, pattern);
         });
}

bool could_hold(const Column& column, const Layout& layout, const Samples& samples, size_t at) {
  const Sample& cells = samples.columns[at];
  if (layout.keys[at].empty()) return false;
  if (column.holds != Holds::amount) return 4 * cells.codes > 3 * samples.rows;
  // A missing amount makes a bad row, and is no reason to read another column.
  if (rank_of_heading(column, layout.keys[at]) > 0) {
    return cells.numbers > 0 && 4 * (cells.numbers + 1) > 3 * samples.rows;
  }
  // Long whole numbers of one length are those of documents.
  constexpr size_t kLeastDigitsOfADocument = 6;
  const bool are_documents = std::ranges::all_of(cells.distinct, [&](const std::string& cell) {
    return cell.size() >= kLeastDigitsOfADocument && cell.size() == cells.first.size() &&
           cell.find_first_not_of("0123456789") == cell.npos && !cell.ends_with("000");
  });
  const bool has_better = std::ranges::any_of(samples.columns, [&](const Sample& other) {
    return cells.with_decimals == 0 && other.with_decimals > 0 && 2 * other.numbers >= samples.rows;
  });
  return !are_documents && !has_better && 4 * cells.numbers > 3 * samples.rows;
}

// A column whose heading says nothing must not win only because the amounts have gaps.
bool wins_by_gaps(const Column& column, const Layout& layout, const Samples& samples, size_t at) {
  if (column.holds != Holds::amount || rank_of_heading(column, layout.keys[at]) > 0) return false;
  for (size_t other = 0; other < samples.columns.size(); ++other) {
    const Sample& cells = samples.columns[other];
    if (cells.numbers == 0 || 4 * cells.numbers > 3 * samples.rows || !layout.ignores(other))
      continue;
    const bool is_as_likely = 2 * cells.numbers >= samples.rows &&
                              (cells.with_decimals > 0 || samples.columns[at].with_decimals == 0);
    if (is_as_likely || rank_of_heading(column, layout.keys[other]) > 0) return true;
  }
  return false;
}

// The other columns of money, such as the net beside the gross, of which a clerk should be told.
std::vector<size_t> runners_up(const Column& column, const Layout& layout, const Samples& samples,
                               size_t chosen) {
  std::vector<size_t> others;
  for (size_t at = 0; at < samples.columns.size() && column.holds == Holds::amount; ++at) {
    const Sample& cells = samples.columns[at];
    if (could_hold(column, layout, samples, at) && cells.with_decimals > 0 &&
        cells.distinct != samples.columns[chosen].distinct) {
      others.push_back(at);
    }
  }
  return others;
}

std::optional<size_t> likeliest(const Column& column, const Layout& layout, const Samples& samples,
                                std::optional<size_t> by_heading) {
  const bool is_amount = column.holds == Holds::amount;
  std::optional<size_t> best;
  std::tuple<bool, ptrdiff_t, bool, size_t> best_score;
  for (size_t at = 0; at < samples.columns.size(); ++at) {
    const Sample& cells = samples.columns[at];
    if (!could_hold(column, layout, samples, at) || (at != by_heading && !layout.ignores(at)))
      continue;
    // A column that counts the rows would give the same references next month.
    const bool counts_rows =
        cells.first == "1" && cells.distinct.contains(std::to_string(cells.codes));
    const std::tuple score(!counts_rows, rank_of_heading(column, layout.keys[at]), at == by_heading,
                           is_amount ? cells.with_decimals : cells.distinct.size());
    if (!best || score > best_score) std::tie(best, best_score) = std::pair(at, score);
  }
  return best && !wins_by_gaps(column, layout, samples, *best) ? best : by_heading;
}

bool is_guessable(const Column& column) {
  return column.operation.empty() &&
         (column.holds == Holds::reference || column.holds == Holds::amount);
}

}  // namespace

Result<bool> guess_columns(const Records& records, std::span<const Profile> profiles,
                           Layout& layout, Doubts& doubts) {
  const std::vector<Column>& columns = layout.form->columns;
  std::map<size_t, std::vector<size_t>> unsettled;  // The form's columns, each with its rivals.
  bool lacks_one = false;
  for (size_t index = 0; index < columns.size(); ++index) {
    const std::optional<size_t> place = layout.places[index];
    if (!place && layout.mapping.contains(columns[index].option())) return false;
    lacks_one |= !place && is_guessable(columns[index]) && layout.needs(columns[index]);
    if (!place) continue;
    const std::vector<size_t> rivals = rivals_of(layout, columns[index], *place, profiles);
    const Result<bool> differs = any_differs(records, layout, *place, rivals);
    PLEDGER_TRY(differs);
    if (*differs) unsettled[index] = rivals;
  }
  // In an export whose headings are its own, a known one may have another sense too.
  for (size_t index = 0; index < columns.size() && lacks_one; ++index) {
    const Column& column = columns[index];
    if (is_guessable(column) && layout.needs(column) && !layout.mapping.contains(column.option())) {
      unsettled[index];
    }
  }
  if (unsettled.empty() && layout.is_complete()) return false;
  const Result<Samples> samples = sample(records, layout);
  PLEDGER_TRY(samples);

  Layout guess = layout;
  std::vector<std::string> parts;
  for (auto& [index, rivals] : unsettled) {
    const Column& column = columns[index];
    const std::optional<size_t> by_heading = guess.places[index];
    const bool is_free = is_guessable(column) && !guess.mapping.contains(column.option());
    const auto place = is_free ? likeliest(column, guess, *samples, by_heading) : by_heading;
    if (!place || *place >= samples->columns.size()) return false;
    guess.mapping[column.option()] = guess.headings[*place];
    guess.place_columns();
    parts.push_back(fmt::format("the {} from {}, as in {}", column.noun, guess.name_of(*place),
                                in_quotes(samples->columns[*place].first)));
    if (by_heading && by_heading != place) rivals = {*by_heading};
    if (rivals.empty()) rivals = runners_up(column, guess, *samples, *place);
    for (size_t named = 0; named < std::min(rivals.size(), kRivalsNamed); ++named) {
      parts.back() += (named == 0 ? ", and not from " : " or ") + guess.name_of(rivals[named]);
    }
  }
  // A list that names members may be of any operation.
  if (!guess.is_complete() &&
      std::ranges::count(guess.texts, std::optional<size_t>()) == std::ssize(guess.texts)) {
    guess.stated_operation = layout.form->verbs.at(0).name;
    guess.place_columns();
  }
  if (!guess.is_complete()) return false;
  if (guess.stated_operation != layout.stated_operation) {
    parts.push_back("every row's operation to be " + guess.stated_operation);
  }
  // No saved answer stands for this one, since what is confirmed is saved as the mapping.
  const std::string choice = fmt::format("{} {}", guess.mapping, guess.stated_operation);
  guess.known.answers.erase(topic_of("columns", "", choice));
  doubts.raise(topic_of("columns", "", choice), [&] {
    return Doubt{.fact = fmt::format("The wallet would take {}", fmt::join(parts, "; ")),
                 .question = "Is that right? If not, state the columns or the operation.",
                 .choices = {kYes},
                 .proposal = kYes,
                 .is_of_file = true};
  });
  layout = std::move(guess);
  return true;
}

}  // namespace pledger::sheets
