// What the bare numbers in a column of rates count. Loan systems export 6.5% as 0.065, and a fee of
// 50 may be in dollars.
#pragma once

#include "sheets/doubts.h"

namespace pledger::sheets {

// Whether the cell is a bare number that is too large to be a fraction.
bool shows_percentages(const DetailCell& cell);

class Percentages {
 public:
  // An answer holds only under the same heading, for numbers of a like size, and while the file's
  // other columns show percentages if they did then. A plain percentage among what were fractions
  // ends the answer.
  Percentages(std::span<const DetailCell* const> cells, const Layout& layout,
              bool file_shows_percentages, Doubts& doubts);

  // For once the doubts are settled. Such as "6.5", if the cell is a number.
  std::string read(const DetailCell& cell, const Doubts& doubts) const;

 private:
  std::map<bool, DoubtId> fractions_;  // By whether the rate would be a usual one as a fraction.
};

}  // namespace pledger::sheets
