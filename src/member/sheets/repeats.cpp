#include "sheets/repeats.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include "sheets/vocabulary.h"

namespace pledger::sheets {
namespace {

std::vector<size_t> columns_that_differ(const Line& one, const Line& other) {
  const auto hash = [](const Line& line, size_t column) {
    return column < line.hashes_of_rest.size() ? line.hashes_of_rest[column] : 0;
  };
  std::vector<size_t> columns;
  for (size_t column = 0; column < kMostCellsHashed; ++column) {
    if (hash(one, column) != hash(other, column)) columns.push_back(column);
  }
  return columns;
}

// Such rows ask for different things, so to skip one would lose a request. Dates are asked about.
bool differ_in_details(const Line& one, const Line& other) {
  const auto cells_of = [](const Line& line) {
    std::map<size_t, std::string_view> cells;
    for (const DetailCell& cell : line.details) {
      if (cell.detail->kind != Detail::date) cells[cell.column] = cell.text;
    }
    return cells;
  };
  return cells_of(one) != cells_of(other);
}

// By the columns in which a row differs from the one above it.
enum class Repeat : uint8_t { as_confirmed, likely, unlikely };

struct Repeats {
  std::set<size_t> columns;  // Those that no clerk has seen to differ.
  std::vector<Line*> lines;
};

Topic topic_of_difference(const Layout& layout, size_t column) {
  return topic_of("lines differ", layout.key_of(column));
}

// The lines of one invoice have one date and one customer.
Repeat repeat_by(const Layout& layout, size_t column) {
  if (layout.known.answers.contains(topic_of_difference(layout, column)))
    return Repeat::as_confirmed;
  const std::string& key = layout.key_of(column);
  return absl::StrContains(key, "date") || absl::StrContains(key, "due") ||
                 what_heading_says(key) == Headed::names
             ? Repeat::unlikely
             : Repeat::likely;
}

DoubtId doubt_repeat(Repeat kind, const std::set<size_t>& columns, const Layout& layout,
                     Doubts& doubts) {
  std::string names;
  for (const size_t column : columns) names += (names.empty() ? "" : ", ") + layout.name_of(column);
  const Topic any = topic_of("has lines", "");
  const DoubtId id = doubts.raise(topic_of("has lines", names), [&] {
    return Doubt{
        .fact = "A row repeats the reference and the amount of the one above it",
        .question = fmt::format("They differ in column {}. Is it only another line of the same "
                                "invoice, to be skipped? If the two amounts are to be added up, "
                                "make one row of them.",
                                names),
        .choices = {kSkip},
        .proposal = kind == Repeat::likely && !layout.known.answers.contains(any) ? kSkip : ""};
  });
  doubts.save_also_as(id, any);
  for (const size_t column : columns) doubts.save_also_as(id, topic_of_difference(layout, column));
  return id;
}

}  // namespace

void doubt_repeats(std::vector<Line>& lines, const Layout& layout, Doubts& doubts) {
  std::array<Repeat, kMostCellsHashed> by_column{};
  for (size_t column = 0; column < by_column.size(); ++column)
    by_column[column] = repeat_by(layout, column);
  std::map<Repeat, Repeats> repeats;
  for (size_t index = 1; index < lines.size(); ++index) {
    Line& line = lines[index];
    const Line& above = lines[index - 1];
    if (line.reference != above.reference || line.operation != above.operation ||
        line.reference.empty() || !line.flaw.empty() || !above.flaw.empty()) {
      continue;
    }
    // Each row has its own part of the amount, so two equal parts are no repeat either.
    if (line.amount != above.amount) return;
    std::vector<size_t> columns = columns_that_differ(line, above);
    if (line.texts != above.texts || columns.empty() || differ_in_details(line, above)) continue;
    std::erase_if(columns, [&](size_t each) { return by_column[each] == Repeat::as_confirmed; });
    Repeat kind = Repeat::as_confirmed;
    for (const size_t column : columns) kind = std::max(kind, by_column[column]);
    repeats[kind].columns.insert(columns.begin(), columns.end());
    repeats[kind].lines.push_back(&line);
  }
  for (const auto& [kind, alike] : repeats) {
    const DoubtId id = doubt_repeat(kind, alike.columns, layout, doubts);
    for (Line* line : alike.lines) line->doubts.push_back(id);
  }
}

}  // namespace pledger::sheets
