// Whether a column of dates has the day, the month or the year first.
#pragma once

#include <bitset>

#include "sheets/dates.h"
#include "sheets/doubts.h"

namespace pledger::sheets {

using DateOrders = std::bitset<kDateOrders.size()>;

// Those under which the cell is no date, if it is one under another.
DateOrders orders_ruled_out_by(std::string_view cell);

class DateOrder {
 public:
  // What the rest of the file shows of the locale that wrote it.
  struct Locale {
    char separator = 0;
    DateOrders ruled_out;  // By a cell in any column.
  };

  // The column's own cells settle it, or else a clerk does. An answer holds for dates that are
  // written alike, until a file contradicts it.
  DateOrder(std::span<const DetailCell* const> cells, const Layout& layout, Locale locale,
            Doubts& doubts);

  // For once the doubts are settled. The error's message goes on from the cell's text.
  Result<std::string> read(const DetailCell& cell, const Doubts& doubts) const;

 private:
  DateOrders ruled_out_;
  bool has_dates_as_text_ = false;
  std::optional<DoubtId> doubt_;
};

}  // namespace pledger::sheets
