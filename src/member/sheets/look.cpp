#include "sheets/look.h"

#include <fmt/format.h>

#include <array>

namespace pledger::sheets {
namespace {

constexpr auto kExplanations = std::to_array<std::pair<Flaw, std::string_view>>({
    {Flaw::hidden_column, "is in a hidden column: show the column, or delete it"},
    {Flaw::struck_out, "is struck out: delete it, or clear the format"},
    {Flaw::no_result,
     "is a formula with no saved result: recalculate the file in a spreadsheet, and save it"},
    {Flaw::stale_result,
     "is a formula whose saved result may be out of date: recalculate the file in a spreadsheet, "
     "and save it"},
    {Flaw::error, "is a spreadsheet's error value"},
    {Flaw::unknown_markup,
     "is stored in a way that is not known: save the file again in a spreadsheet, or as CSV UTF-8"},
    {Flaw::changed_by_rule,
     "may be struck out, hidden or reformatted by conditional formatting: delete the row, or clear "
     "the rule"},
    {Flaw::unseen, "is hidden by its format or its colour: delete it, or clear the format"},
    {Flaw::raised_text, "has raised or lowered characters, such as a footnote's mark: delete them"},
    {Flaw::date, "was made a date by the spreadsheet: clear the format and enter it again"},
    {Flaw::unknown_format,
     "has a format that is not read, such as a fraction, a percentage or a rounded exponent: clear "
     "the format, and check the digits"},
    {Flaw::other_dollars, "is formatted as another country's dollars: the pool takes only US ones"},
    {Flaw::negative, "is a negative number: the operation alone gives the direction"},
    {Flaw::rounded, "is shown rounded: round the number itself, or show all its digits"},
    {Flaw::merged_across, "is merged with the cell to its left: unmerge them"},
    {Flaw::merged_down, "is merged with the cell above it: give each row its own"},
    {Flaw::adds_separators,
     "is a number whose format adds separators or decimals: format the column as text and enter "
     "it again"},
    {Flaw::fine_decimals,
     "is a number with decimals that may not be shown: format the column as text and enter it "
     "again"},
    {Flaw::inherited_format,
     "lacks the format of its row or column, so spreadsheets show it differently: format the cell "
     "itself"},
    {Flaw::adds_digits, "has a format that adds digits or points to it: clear the format"},
});

bool matters(Flaw flaw, Flaws all, Use use) {
  // A table's style gives its headings colours that their own styles do not have.
  if (use == Use::heading) return flaw == Flaw::hidden_column || flaw == Flaw::struck_out;
  // Whether seen or not, a qualifier can only refuse its row. But its text must be known.
  if (use == Use::qualifier) {
    return flaw == Flaw::no_result || flaw == Flaw::stale_result || flaw == Flaw::unknown_markup;
  }
  // Several rows can share a word, a day or a rate, but not a sum.
  if (flaw == Flaw::merged_down) return use == Use::reference || use == Use::amount;
  if (use == Use::date && all.has(Flaw::date) &&
      (flaw == Flaw::date || flaw == Flaw::unknown_format)) {
    return false;
  }
  if (flaw == Flaw::unknown_format) return use != Use::percent || !all.has(Flaw::percentage);
  if (flaw == Flaw::adds_separators || flaw == Flaw::fine_decimals ||
      flaw == Flaw::inherited_format) {
    return use == Use::reference;
  }
  if (flaw == Flaw::adds_digits) return use == Use::amount || use == Use::percent;
  return true;
}

}  // namespace

std::string flaw_of_cell(size_t column, size_t row, Look look, Use use) {
  for (const auto& [flaw, explanation] : kExplanations) {
    if (look.flaws.has(flaw) && matters(flaw, look.flaws, use)) {
      return fmt::format("the cell {} {}", name_of_cell(column, row), explanation);
    }
  }
  return "";
}

std::string name_of_cell(size_t column, size_t row) {
  std::string letters;
  for (size_t rest = column + 1; rest > 0; rest = (rest - 1) / 26) {
    letters.insert(letters.begin(), static_cast<char>('A' + ((rest - 1) % 26)));
  }
  return letters + std::to_string(row);
}

}  // namespace pledger::sheets
