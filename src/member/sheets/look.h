// What a workbook knows of a cell beside its text. A flaw is a reason why the text may not be what
// the clerk sees or means. It refuses a file only if the cell is one that a request is read from.
#pragma once

#include <cstdint>
#include <string>

namespace pledger::sheets {

// Of several, the first is the one reported.
enum class Flaw : uint8_t {
  hidden_column,
  struck_out,
  no_result,
  stale_result,
  error,
  unknown_markup,
  changed_by_rule,  // Conditional formatting may strike it out, hide it or reformat it.
  unseen,           // Its format or its colour hides it.
  raised_text,
  date,
  unknown_format,
  other_dollars,
  negative,
  rounded,
  merged_across,     // A merged cell from the left covers it, so it has no text.
  merged_down,       // A merged cell from above covers it, and it has that cell's text.
  adds_separators,   // As in 4,417 and 2027.10, which other countries' spreadsheets show otherwise.
  fine_decimals,     // As in 2027.000001, which as an amount would be the noise of a subtraction.
  inherited_format,  // Its row or column has a format that only some spreadsheets apply to it.
  adds_digits,       // The format's own text has digits or a point.
  percentage,        // Beside `unknown_format`. Its text is the fraction, as 0.065 for 6.5%.
};

class Flaws {
 public:
  constexpr Flaws() = default;
  constexpr Flaws(std::initializer_list<Flaw> flaws) {
    for (const Flaw flaw : flaws) add(flaw);
  }

  constexpr void add(Flaw flaw, bool is_present = true) { bits_ |= is_present ? bit(flaw) : 0; }
  constexpr void add(Flaws flaws) { bits_ |= flaws.bits_; }
  constexpr bool has(Flaw flaw) const { return (bits_ & bit(flaw)) != 0; }
  constexpr bool has_all(Flaws flaws) const { return (flaws.bits_ & ~bits_) == 0; }
  constexpr bool is_empty() const { return bits_ == 0; }

 private:
  static constexpr uint32_t bit(Flaw flaw) { return 1U << static_cast<uint8_t>(flaw); }

  uint32_t bits_ = 0;
};

struct Look {
  bool is_number = false;  // So its text has a decimal point, whatever the clerk's locale.
  Flaws flaws;
  uint32_t ink = 0;  // These two are in RGB, and black if they are automatic or have no one colour.
  uint32_t fill = 0;
};

// What a cell is read as, which decides the flaws that matter.
enum class Use : uint8_t { heading, reference, amount, word, qualifier, date, percent };

// Such as "the cell C7 is in a hidden column: …", or nothing if no flaw matters to this use.
std::string flaw_of_cell(size_t column, size_t row, Look look, Use use);

// Such as "AB7". Columns count from 0, and rows from 1.
std::string name_of_cell(size_t column, size_t row);

}  // namespace pledger::sheets
