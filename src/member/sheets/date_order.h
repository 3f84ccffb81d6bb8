// Whether a column of dates has the day, the month or the year first.
#pragma once

#include <bitset>

#include "sheets/dates.h"
#include "sheets/doubts.h"

namespace pledger::sheets {

using DateOrders = std::bitset<kDateOrders.size()>;

class DateOrder {
 public:
  // What the rest of the file shows of the locale that wrote it.
  struct Locale {
    char separator = 0;
    // For each order, the first date in any cell that cannot have it, and where that stands.
    // Words that spell out another order, such as "DD/MM/YYYY", count as such a date.
    std::array<std::string, kDateOrders.size()> against{};
    // For each order, the first words that spell it out, and where they stand.
    std::array<std::string, kDateOrders.size()> announced{};

    void look_at(std::string_view cell, size_t row);
  };

  // The column's own cells settle it, or else a clerk does. An answer holds for dates that are
  // written alike. A file that contradicts it, or itself, asks again, and every such file does.
  // Once the headings have had two orders, no answer holds for a later file.
  DateOrder(std::span<const DetailCell* const> cells, const Layout& layout, const Locale& locale,
            Doubts& doubts);

  // The one whose answer is the order, unless the cells settle it.
  std::optional<DoubtId> doubt() const { return doubt_; }
  // For once the doubts are settled. The error's message goes on from the cell's text.
  Result<std::string> read(const DetailCell& cell, const Doubts& doubts) const;

 private:
  DateOrders ruled_out_;  // By the column's own cells.
  bool has_dates_as_text_ = false;
  std::optional<DoubtId> doubt_;
};

}  // namespace pledger::sheets
