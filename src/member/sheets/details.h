// The columns that give a request's details, such as its due date or its interest. Their cells get
// the checks that an amount gets, but a flaw counts only once it is settled that the cell is read.
#pragma once

#include "sheets/date_order.h"
#include "sheets/moved_cells.h"
#include "sheets/percentages.h"
#include "sheets/rules.h"

namespace pledger::sheets {

class DetailColumns {
 public:
  // All must outlive it. The separator is 0 for a workbook.
  DetailColumns(const Layout& layout, char separator, const Rules& rules, Doubts& doubts);

  // Fails with `columns_unclear` if a stated heading is missing.
  Result<> check() const;

  // Takes every record, since a date anywhere in the file may show which order it has.
  void look_for_dates(const Record& record);
  void look_at_headings(const Record& record);
  // Gives the line its cells. It takes the lines that have no flaw so far, in order.
  void look_at(const Record& record, Line& line);
  bool takes(const Line& line, size_t column) const;
  // A column in which the record has a loan or a sum that the line would take as its own. A
  // report's usual footers are none, and other words with a number become a doubt.
  std::optional<size_t> adds_to(const Line& line, const Record& record);
  // Whether the line's cell is read, or is known to be of no account.
  bool knows(const Line& line, size_t column) const;

  void doubt(std::vector<Line>& lines);
  // For once the doubts are settled. It leaves only sums of money unread, which `read_rows` reads.
  void read(std::vector<Line>& lines, Unit unit) const;
  // The orders that answers give to dates with two readings, by their columns' names.
  std::map<std::string, std::string> answered_date_orders() const;

 private:
  // One heading may be that of several details, and one detail may have several columns.
  struct Found {
    const Detail* detail = nullptr;
    size_t place = 0;
    std::string flaw{};         // Of its heading.
    bool has_own_unit = false;  // Its heading or that of the amounts may give one.
    std::optional<SplitFinder> splits{};
    std::optional<DecimalCommaFinder> commas{};
    std::map<const Verb*, DoubtId> whether_to_read{};  // An answer covers its operation alone.
    std::optional<DateOrder> dates{};
    std::optional<Percentages> rates{};

    bool has(const DetailCell& cell) const { return cell.detail == detail && cell.column == place; }
    DetailCell* cell_in(Line& line) const;
    std::vector<const DetailCell*> cells_in(std::vector<Line>& lines) const;
    void drop_from(std::vector<Line>& lines) const;
  };
  // A column whose heading is only like a detail's.
  struct Near {
    const Detail* detail = nullptr;
    size_t place = 0;
    std::set<const Verb*> asked_for{};
  };

  void find(const Detail& detail);
  void doubt_unread(const Detail& detail, size_t place, std::string_view cell, const Verb* verb);
  void doubt_words(size_t place, const Record& record, const Line& above);
  void doubt_sums(const Found& column, std::vector<Line>& lines);
  void doubt_rival(const Found& best, const Found& rival, std::vector<Line>& lines);
  void doubt_splits(const Found& column, std::vector<Line>& lines);
  void doubt_meaning(Found& column, std::vector<Line>& lines);
  void read(const Found& column, DetailCell& cell, Unit unit, Line& line) const;

  const Layout& layout_;
  const Rules& rules_;
  Doubts& doubts_;
  Words words_;
  DateOrder::Locale locale_;
  std::vector<Found> columns_;  // Those of one detail are together, and the best is first.
  std::vector<Near> near_;
};

// `why` goes on from the cell's text, as "is not a number" does.
std::string flaw_of_detail(const DetailCell& cell, const Layout& layout, std::string_view why);

}  // namespace pledger::sheets
