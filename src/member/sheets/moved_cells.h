// Finding the rows of a CSV file whose cells are not under their headings.
#pragma once

#include <array>
#include <set>

#include "sheets/doubts.h"

namespace pledger::sheets {

// A cell that could be the rest of the amount is taken for that, unless other rows show that its
// column holds such numbers.
class SplitFinder {
 public:
  SplitFinder(const Layout& layout, size_t amount);

  void look_at(const Record& record);
  std::vector<size_t> split_rows() const;

 private:
  enum class Shape : uint8_t { whole, padded, decimal };
  struct Suspect {
    size_t row = 0;
    Shape shape{};
    bool is_short = false;    // As in 980,50. Days and quantities look the same.
    bool is_certain = false;  // The row has a cell too many.
  };

  const Layout& layout_;
  size_t amount_;
  bool next_is_days_;
  bool next_is_text_;
  std::vector<Suspect> suspects_;
  // These are from the other rows.
  std::set<Shape> shapes_;
  bool has_longer_numbers_ = false;
  bool some_have_cents_ = false;
  bool some_lack_cents_ = false;
  // Where rows omit their empty last cells, a split one need be no wider than the headings.
  std::vector<size_t> rows_that_join_;
  bool has_short_row_ = false;
};

// `noun` is such as "amount".
std::string flaw_of_split(std::string_view noun);

// 6,5 under "Rate" and "Late Margin" is one number or two, and nothing in its row tells which.
class DecimalCommaFinder {
 public:
  DecimalCommaFinder(const Layout& layout, size_t column) : layout_(layout), column_(column) {}

  void look_at(const Record& record);
  // An answer holds for other numbers too, while all rows have one cell for each heading.
  void doubt(Doubts& doubts) const;

 private:
  const Layout& layout_;
  size_t column_;
  std::set<std::string> suspects_;
  bool is_ragged_ = false;
};

// An unquoted separator in any cell moves the later ones to the right. If the row's last cell is
// empty, only the count of its cells shows that.
class ShiftFinder {
 public:
  ShiftFinder(const Layout& layout, char separator) : layout_(layout), separator_(separator) {}

  void look_at(const Record& record, const Line& line);
  // The rows with a cell too many, if other values might then have been meant.
  std::vector<size_t> shifted_rows() const;

 private:
  struct Suspect {
    size_t row = 0;
    size_t width = 0;
    bool has_split_number = false;  // Two cells up to its amount read as one number.
  };

  void look_at_amount(const Record& record);
  void look_at_details(const Record& record, const Line& line);

  const Layout& layout_;
  char separator_;
  std::vector<Suspect> suspects_;
  std::vector<Suspect> with_details_;     // Their split numbers are those before their last detail.
  size_t least_full_width_ = SIZE_MAX;    // Of the rows that have a cell for every heading.
  bool has_number_after_amount_ = false;  // In a row with no split number.
  bool has_short_row_ = false;
};

// Whether the two cells are such as "12" and "000.00".
bool is_split_at_thousands(std::string_view head, std::string_view tail);

// An unquoted separator moves the later cells to the right, and a missing cell moves them to the
// left. A row is a misfit if undoing such a move gives it another amount, and makes its words,
// numbers and dates agree better with the other rows and the headings.
class MisfitFinder {
 public:
  explicit MisfitFinder(const Layout& layout);

  void look_at(const Record& record);
  std::vector<size_t> misfit_rows() const;

 private:
  static constexpr size_t kMostColumnsCompared = 64;
  enum Kind : uint8_t { kBlank, kText, kNumber, kDate, kKinds };
  using Shape = std::vector<Kind>;  // A row's cells.
  struct Column {
    Kind headed_as = kBlank;  // Blank if its heading says nothing.
    bool is_headed_as_filled = false;
    std::array<size_t, kKinds> rows{};
  };

  static Kind kind_of(std::string_view cell);
  bool is_misfit(const Shape& shape, size_t rows) const;

  const Layout& layout_;
  size_t first_amount_;
  std::vector<Column> columns_;  // None if the amounts are too far to the right.
  std::map<Shape, std::vector<size_t>> rows_of_;
  std::vector<size_t> loose_rows_;
  bool has_short_row_ = false;
  bool has_empty_last_cell_ = false;
};

}  // namespace pledger::sheets
