#include "sheets/details.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <re2/re2.h>

#include "sheets/lines.h"
#include "sheets/text.h"
#include "sheets/vocabulary.h"

namespace pledger::sheets {
namespace {

constexpr size_t kMostNearColumns = 64;

std::string noun_of(const Detail& detail) {
  const bool lacks_noun = detail.kind == Detail::date && !detail.name.ends_with("date");
  return absl::StrReplaceAll(detail.name, {{"_", " "}}) + (lacks_noun ? " date" : "");
}

Use use_as(const Detail& detail) {
  constexpr std::array kByKind{Use::date, Use::amount, Use::percent, Use::word, Use::word};
  return kByKind.at(detail.kind);
}

// As "Invoice Due Date" and "Expiration" are.
bool is_headed_like(const Detail& detail, const std::string& key) {
  constexpr size_t kStemBytes = 5;
  return std::ranges::any_of(detail.headings, [&](const std::string& heading) {
    // "Invoice Date" is no invoice's number, and "Payment Date" no due date.
    if (detail.kind == Detail::text) return key.ends_with(heading);
    return absl::StrContains(key, heading == detail.name ? heading.substr(0, kStemBytes) : heading);
  });
}

bool is_a_sum(std::string_view text, Look look) {
  const Result<std::string> number = bare_number(text);
  return number && readings_of_date(text, look.flaws.has(Flaw::date))[0].empty() &&
         (fits(*number, NumberFormat::decimal_point) || fits(*number, NumberFormat::decimal_comma));
}

// A heading's key has no signs, so "Fee ($)" and "Fee (%)" have the same.
std::string flaw_of_heading(const Detail& detail, const std::string& heading) {
  const bool is_rate = detail.kind == Detail::percent;
  if ((!is_rate && detail.kind != Detail::money) ||
      !absl::StrContains(fold(heading), is_rate ? '$' : '%')) {
    return "";
  }
  return fmt::format("the {} must be {}, but the column is headed {}: convert it, and rename it",
                     noun_of(detail), is_rate ? "a percentage" : "a sum of money",
                     in_quotes(heading));
}

bool is_a_footer(std::string_view cell) {
  static const RE2 kFooter(
      R"(page \d{1,3} ?(?:of|/) ?\d{1,3}|page \d\d?|\d+ (?:row|record|line)s?|)"
      R"((?:printed|generated|exported):? .*)");
  return RE2::FullMatch(fold(cell), kFooter);
}

// As "Treasury desk on floor 4" and "Invoice 12" have, and "INV 12" and "Invoice-12" do not.
bool has_a_word_apart(std::string_view cell) {
  static const RE2 kWord(R"(\pL{4,}[:,.]? +\S|\S +\pL{4,})");
  return RE2::PartialMatch(cell, kWord);
}

std::string days_in(const std::string& text) {
  static const RE2 kDays(R"((?i)(\d+)(?:[.,]00?)?(?: ?days)?)");  // Three zeros could be thousands.
  std::string days;
  return RE2::FullMatch(text, kDays, &days) ? days : text;
}

}  // namespace

DetailCell* DetailColumns::Found::cell_in(Line& line) const {
  const auto found = std::ranges::find_if(line.details, std::bind_front(&Found::has, this));
  return found != line.details.end() ? &*found : nullptr;
}

std::vector<const DetailCell*> DetailColumns::Found::cells_in(std::vector<Line>& lines) const {
  std::vector<const DetailCell*> cells;
  for (Line& line : lines) {
    if (const DetailCell* cell = cell_in(line)) cells.push_back(cell);
  }
  return cells;
}

void DetailColumns::Found::drop_from(std::vector<Line>& lines) const {
  for (Line& line : lines) std::erase_if(line.details, std::bind_front(&Found::has, this));
}

DetailColumns::DetailColumns(const Layout& layout, char separator, const Rules& rules,
                             Doubts& doubts)
    : layout_(layout),
      rules_(rules),
      doubts_(doubts),
      words_(*layout.form, layout.mapping),
      locale_{separator} {
  for (const Detail& detail : layout.form->details) find(detail);
  const bool amounts_have_own_unit = std::ranges::any_of(layout.amounts, [&](const auto& column) {
    return may_give_a_unit(layout.headings[column.first].substr(0, kMaxReadCellBytes));
  });
  for (Found& column : columns_) {
    const Detail::Kind kind = column.detail->kind;
    const std::string& heading = layout.headings[column.place];
    column.flaw = flaw_of_heading(*column.detail, heading);
    column.has_own_unit = amounts_have_own_unit || absl::StrContains(heading, '$');
    if (separator != ',') continue;
    if (kind == Detail::money) column.splits.emplace(layout, column.place);
    if (kind == Detail::money || kind == Detail::percent)
      column.commas.emplace(layout, column.place);
  }
}

void DetailColumns::find(const Detail& detail) {
  const auto stated = layout_.mapping.find(detail.name + "_column");
  const bool is_stated = stated != layout_.mapping.end();
  const bool is_exact = is_stated && std::ranges::count(layout_.headings, stated->second) > 0;
  for (const std::string& key :
       is_stated ? std::vector{heading_key(stated->second)} : detail.headings) {
    // Two namesakes are enough to refuse their rows.
    for (size_t place = 0, found = 0; place < layout_.keys.size() && found < 2; ++place) {
      // "Invoice No" may give a row its reference, and name its loan as well.
      const bool is_shared = detail.kind == Detail::text && place == layout_.reference;
      if (layout_.keys[place] != key || (!layout_.ignores(place) && !is_shared) ||
          (is_exact && layout_.headings[place] != stated->second)) {
        continue;
      }
      columns_.push_back({&detail, place});
      ++found;
    }
  }
  for (size_t place = 0; place < layout_.keys.size() && !is_stated; ++place) {
    const std::string& key = layout_.keys[place];
    const auto has_it = [&](const Detail& any) {
      return std::ranges::count(any.headings, key) > 0;
    };
    if (near_.size() < kMostNearColumns && layout_.ignores(place) && is_headed_like(detail, key) &&
        std::ranges::none_of(layout_.form->details, has_it)) {
      near_.push_back({&detail, place});
    }
  }
}

Result<> DetailColumns::check() const {
  for (const Detail& detail : layout_.form->details) {
    const auto stated = layout_.mapping.find(detail.name + "_column");
    if (stated != layout_.mapping.end() &&
        std::ranges::count(columns_, &detail, &Found::detail) == 0) {
      return fail("columns_unclear", "no other column is headed " + in_quotes(stated->second));
    }
  }
  return {};
}

void DetailColumns::look_at_headings(const Record& record) {
  for (Found& column : columns_) {
    if (!column.flaw.empty()) continue;
    column.flaw = flaw_of_cell(column.place, record.row, record.look(column.place), Use::heading);
  }
}

void DetailColumns::look_at(const Record& record, Line& line) {
  if (columns_.empty() && near_.empty()) return;
  const unsigned uses = rules_.uses_of(line);
  for (Found& column : columns_) {
    const std::string_view text = record.cell(column.place).substr(0, kMaxReadCellBytes);
    const Look look = record.look(column.place);
    if ((column.detail->uses & uses) == 0) {
      // It may be the operation that is wrong.
      line.is_half_read |=
          !is_blank(text) && (uses != 0 || !std::ranges::all_of(line.texts, is_blank));
      continue;
    }
    if (column.splits) column.splits->look_at(record);
    // A result is written with decimal points.
    if (column.commas && line.row_of_upload.empty()) column.commas->look_at(record);
    if (is_blank(text) && !look.flaws.has(Flaw::merged_across)) continue;
    DetailCell& cell = line.details.emplace_back(
        DetailCell{column.detail, column.place, std::string(text), look, column.flaw});
    absl::StripAsciiWhitespace(&cell.text);
    if (cell.text.starts_with('\'')) cell.text.erase(0, 1);  // A result's guard.
    if (cell.flaw.empty()) {
      cell.flaw = flaw_of_cell(column.place, record.row, look, use_as(*column.detail));
    }
  }
  const Verb* verb = near_.empty() ? nullptr : words_.find(line.operation);
  for (Near& column : near_) {
    const std::string_view text = record.cell(column.place).substr(0, kMaxReadCellBytes);
    const bool is_lost =
        (column.detail->uses & uses) != 0 && !column.asked_for.contains(verb) && has_digit(text) &&
        !rules_.knows(record, column.place, line) &&
        std::ranges::count(line.details, column.detail, &DetailCell::detail) == 0 &&
        (column.detail->kind != Detail::date || !is_a_sum(text, record.look(column.place)));
    if (!is_lost) continue;
    column.asked_for.insert(verb);
    doubt_unread(*column.detail, column.place, text, verb);
  }
}

void DetailColumns::look_for_dates(const Record& record) {
  const auto has_dates = [](const Found& column) { return column.detail->kind == Detail::date; };
  if (std::ranges::none_of(columns_, has_dates)) return;
  for (const std::string& cell : record.cells) locale_.look_at(cell, record.row);
}

bool DetailColumns::takes(const Line& line, size_t column) const {
  return std::ranges::any_of(columns_, [&](const Found& found) {
    return found.place == column && (found.detail->uses & rules_.uses_of(line)) != 0;
  });
}

std::optional<size_t> DetailColumns::adds_to(const Line& line, const Record& record) {
  for (const Found& column : columns_) {
    const std::string_view cell = record.cell(column.place).substr(0, kMaxReadCellBytes);
    const Detail::Kind kind = column.detail->kind;
    const bool has_one = kind == Detail::money
                             ? is_a_number(cell) && !is_nil(cell)
                             : kind == Detail::text && has_digit(cell) && !is_a_footer(cell);
    if (!has_one || (column.detail->uses & rules_.uses_of(line)) == 0) continue;
    if (kind == Detail::money || !has_a_word_apart(cell)) return column.place;
    doubt_words(column.place, record, line);
  }
  return std::nullopt;
}

void DetailColumns::doubt_words(size_t place, const Record& record, const Line& above) {
  const std::string_view cell = record.cell(place).substr(0, kMaxReadCellBytes);
  doubts_.raise(topic_of("words under a detail", layout_.key_of(place), pattern_of(cell)), [&] {
    return Doubt{
        .fact = fmt::format("Row {} has {} under {}, but is no request", record.row,
                            in_quotes(cell), layout_.name_of(place)),
        .question = fmt::format("Is that only a remark? If it names a loan, move it into "
                                "the cell of row {} instead, with semicolons between loans.",
                                above.number),
        .choices = {kYes},
        .is_of_file = true};
  });
}

bool DetailColumns::knows(const Line& line, size_t column) const {
  return std::ranges::count(line.details, column, &DetailCell::column) > 0 ||
         std::ranges::any_of(columns_, [&](const Found& found) {
           return found.place == column && found.detail->is_in_any_list &&
                  (found.detail->uses_that_may_mean_it & rules_.uses_of(line)) == 0;
         });
}

void DetailColumns::doubt_unread(const Detail& detail, size_t place, std::string_view cell,
                                 const Verb* verb) {
  const std::string scope = scope_of_ignoring(verb);
  doubts_.raise(topic_of("unread detail", layout_.key_of(place), scope), [&] {
    return Doubt{
        .fact = fmt::format("Column {} has {}{}, which is not read", layout_.name_of(place),
                            in_quotes(cell), scope.empty() ? "" : " for " + scope),
        .question = fmt::format("If it is the {0}, head the column \"{0}\" instead. Are "
                                "the rows to be entered without it?",
                                noun_of(detail)),
        .choices = {kIgnore},
        .is_of_file = true};
  });
}

void DetailColumns::doubt_sums(const Found& column, std::vector<Line>& lines) {
  const Detail& detail = *column.detail;
  if (layout_.key_of(column.place) != detail.heading_of_sums ||
      layout_.mapping.contains(detail.name + "_column")) {
    return;
  }
  const std::vector<const DetailCell*> cells = column.cells_in(lines);
  const auto is_sum = [](const DetailCell* cell) { return is_a_sum(cell->text, cell->look); };
  if (cells.empty() || !std::ranges::all_of(cells, is_sum)) return;
  for (Line& line : lines) {
    if (const DetailCell* cell = column.cell_in(line))
      doubt_unread(detail, column.place, cell->text, words_.find(line.operation));
  }
  column.drop_from(lines);
}

// Two columns are no rivals if no row has different values in them.
void DetailColumns::doubt_rival(const Found& best, const Found& rival, std::vector<Line>& lines) {
  const std::string noun = noun_of(*best.detail);
  const bool are_namesakes = layout_.key_of(best.place) == layout_.key_of(rival.place);
  bool differs = false;
  for (Line& line : lines) {
    const DetailCell* first = best.cell_in(line);
    DetailCell* second = rival.cell_in(line);
    if (second == nullptr) continue;
    if (first != nullptr && first->text == second->text) {
      std::erase_if(line.details, std::bind_front(&Found::has, &rival));
    } else if (are_namesakes) {
      second->flaw = fmt::format("two columns are headed {}: rename the one that is not the {}",
                                 layout_.name_of(best.place), noun);
    } else {
      differs |= first != nullptr;
    }
  }
  if (!differs) return;
  rival.drop_from(lines);
  doubts_.raise(topic_of("rival", layout_.key_of(best.place), layout_.key_of(rival.place)), [&] {
    return Doubt{.fact = fmt::format("The wallet would take the {} from {}, and not from {}", noun,
                                     layout_.name_of(best.place), layout_.name_of(rival.place)),
                 .question = "Is that right? If not, rename the first of them.",
                 .choices = {kYes},
                 .is_of_file = true};
  });
}

void DetailColumns::doubt_splits(const Found& column, std::vector<Line>& lines) {
  for (const size_t row : column.splits ? column.splits->split_rows() : std::vector<size_t>()) {
    const auto line = std::ranges::lower_bound(lines, row, {}, &Line::number);
    DetailCell* cell = line != lines.end() && line->number == row ? column.cell_in(*line) : nullptr;
    if (cell != nullptr) cell->flaw = flaw_of_split(noun_of(*column.detail));
  }
  if (column.commas) column.commas->doubt(doubts_);
}

void DetailColumns::doubt_meaning(Found& column, std::vector<Line>& lines) {
  const Detail& detail = *column.detail;
  const std::string& key = layout_.key_of(column.place);
  const auto topic_for = [&](std::string_view verbs) { return topic_of("detail for", key, verbs); };
  const auto name_for = [](const Verb* verb) { return verb != nullptr ? verb->name : "?"; };
  std::map<const Verb*, std::string> examples;
  for (Line& line : lines) {
    const DetailCell* cell = column.cell_in(line);
    if (cell != nullptr &&
        (column.place == layout_.reference || (rules_.uses_of(line) & detail.doubtful_uses) != 0)) {
      examples.try_emplace(words_.find(line.operation), cell->text);
    }
  }
  if (examples.empty()) return;
  const auto has = [&](const std::string& what) {
    return fmt::format("Column {} has {}", layout_.name_of(column.place), what);
  };
  // One question serves all the operations that have no saved answer.
  std::vector<std::string> names;
  std::vector<std::string> shown;
  for (const auto& [verb, cell] : examples) {
    if (layout_.known.answers.contains(topic_for(name_for(verb)))) continue;
    names.push_back(name_for(verb));
    shown.push_back(fmt::format("{} for {}", in_quotes(cell), names.back()));
  }
  const auto describe = [&] {
    return Doubt{.fact = has(fmt::format("{}", fmt::join(shown, ", and "))),
                 .question = fmt::format(
                     "Is that to be booked as the {}?{}", noun_of(detail),
                     detail.kind == Detail::money ? " It is then paid on top of the amount." : ""),
                 .choices = {kYes, "no"},
                 .is_of_file = true};
  };
  const Topic of_new = topic_for(fmt::format("{}", fmt::join(names, " ")));
  for (const auto& [verb, cell] : examples) {
    const Topic own = topic_for(name_for(verb));
    const DoubtId id = doubts_.raise(layout_.known.answers.contains(own) ? own : of_new, describe);
    doubts_.save_also_as(id, own);
    column.whether_to_read[verb] = id;
  }
  const std::string fact = has(in_quotes(examples.begin()->second));
  if (column.place != layout_.reference) return;
  doubts_.raise(topic_of("detail as reference", key), [&] {
    return Doubt{.fact = fact + ", which would be the row's own reference",
                 .question = fmt::format("A later row for the same {0} would then not be entered. "
                                         "Does each {0} only ever get one? If not, state another "
                                         "column of references.",
                                         noun_of(detail)),
                 .choices = {"only-one"},
                 .is_of_file = true};
  });
}

void DetailColumns::doubt(std::vector<Line>& lines) {
  for (const Found& column : columns_) doubt_sums(column, lines);
  for (auto best = columns_.begin(); best != columns_.end(); ++best) {
    for (auto rival = best + 1; rival != columns_.end() && rival->detail == best->detail; ++rival) {
      doubt_rival(*best, *rival, lines);
    }
  }
  const bool has_percentages = std::ranges::any_of(
      lines, [](const Line& line) { return std::ranges::any_of(line.details, shows_percentages); });
  for (Found& column : columns_) {
    doubt_splits(column, lines);
    doubt_meaning(column, lines);
    std::vector<const DetailCell*> cells = column.cells_in(lines);
    std::erase_if(cells, [](const DetailCell* cell) { return !cell->flaw.empty(); });
    if (cells.empty()) continue;
    const Detail::Kind kind = column.detail->kind;
    if (kind == Detail::date) column.dates.emplace(cells, layout_, locale_, doubts_);
    if (kind == Detail::percent) column.rates.emplace(cells, layout_, has_percentages, doubts_);
  }
}

void DetailColumns::read(const Found& column, DetailCell& cell, Unit unit, Line& line) const {
  const Detail::Kind kind = cell.detail->kind;
  if (kind == Detail::money && unit != Unit::dollars && column.has_own_unit && cell.flaw.empty()) {
    cell.flaw = fmt::format("the amounts are in {}, and column {} may not be: write all in dollars",
                            name_of(unit), layout_.name_of(cell.column));
  }
  if (!cell.flaw.empty()) {
    line.is_half_read = true;
    return line.add_flaw(cell.flaw);
  }
  if (kind == Detail::days) cell.text = days_in(cell.text);
  if (column.rates) cell.text = column.rates->read(cell, doubts_);
  if (!column.dates) return;
  const Result<std::string> day = column.dates->read(cell, doubts_);
  if (!day) line.add_flaw(flaw_of_detail(cell, layout_, day.error().message));
  cell.text = day.value_or(cell.text);
}

void DetailColumns::read(std::vector<Line>& lines, Unit unit) const {
  for (Line& line : lines) {
    if (line.details.empty()) continue;
    const unsigned uses = rules_.uses_of(line);  // An answer may have given it its operation.
    const Verb* verb = words_.find(line.operation);
    for (const Found& column : columns_) {
      const auto asked = column.whether_to_read.find(verb);
      if ((column.detail->uses & uses) == 0 ||
          (asked != column.whether_to_read.end() && doubts_.answer_to(asked->second) != kYes)) {
        std::erase_if(line.details, std::bind_front(&Found::has, &column));
      }
      if (DetailCell* cell = column.cell_in(line)) read(column, *cell, unit, line);
    }
  }
}

std::map<std::string, std::string> DetailColumns::answered_date_orders() const {
  std::map<std::string, std::string> orders;
  for (const Found& column : columns_) {
    const std::optional<DoubtId> asked = column.dates ? column.dates->doubt() : std::nullopt;
    if (asked) orders[layout_.name_of(column.place)] = doubts_.answer_to(*asked);
  }
  return orders;
}

std::string flaw_of_detail(const DetailCell& cell, const Layout& layout, std::string_view why) {
  return fmt::format("{} under {} {}", in_quotes(cell.text), layout.name_of(cell.column), why);
}

}  // namespace pledger::sheets
