#include "sheets/repeats.h"

#include <absl/strings/match.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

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

DoubtId doubt_repeat(std::vector<size_t> columns, const Layout& layout, Doubts& doubts) {
  const auto topic = [&](size_t column) { return topic_of("lines differ", layout.key_of(column)); };
  const Topic first = topic(columns.at(0));
  std::erase_if(columns, [&](size_t each) { return layout.known.answers.contains(topic(each)); });
  std::vector<std::string> names;
  bool is_likely = true;  // The lines of one invoice have one date and one customer.
  for (const size_t column : columns) {
    const std::string& key = layout.key_of(column);
    names.push_back(layout.name_of(column));
    is_likely &= !absl::StrContains(key, "date") && what_heading_says(key) != Headed::names;
  }
  const Topic any = topic_of("has lines", "");
  const Topic these = topic_of("repeat", fmt::format("{}", fmt::join(names, " ")));
  const DoubtId id = doubts.raise(columns.empty() ? first : these, [&] {
    return Doubt{
        .fact = "A row repeats the reference and the amount of the one above it",
        .question = fmt::format("They differ in column {}. Is it only another line of the same "
                                "invoice, to be skipped? If the two amounts are to be added up, "
                                "make one row of them.",
                                fmt::join(names, ", ")),
        .choices = {kSkip},
        .proposal = is_likely && !layout.known.answers.contains(any) ? kSkip : ""};
  });
  doubts.save_also_as(id, any);
  for (const size_t column : columns) doubts.save_also_as(id, topic(column));
  return id;
}

}  // namespace

void doubt_repeats(std::vector<Line>& lines, const Layout& layout, Doubts& doubts) {
  std::map<std::vector<size_t>, std::vector<Line*>> repeats;  // By the columns that differ.
  for (size_t index = 1; index < lines.size(); ++index) {
    Line& line = lines[index];
    const Line& above = lines[index - 1];
    if (line.reference != above.reference || line.operation != above.operation ||
        line.reference.empty() || !line.flaw.empty() || !above.flaw.empty()) {
      continue;
    }
    // Each row has its own part of the amount, so two equal parts are no repeat either.
    if (line.amount != above.amount) return;
    if (line.texts == above.texts) repeats[columns_that_differ(line, above)].push_back(&line);
  }
  for (const auto& [columns, alike] : repeats) {
    if (columns.empty()) continue;
    const DoubtId id = doubt_repeat(columns, layout, doubts);
    for (Line* line : alike) line->doubts.push_back(id);
  }
}

}  // namespace pledger::sheets
