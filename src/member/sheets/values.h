// Accounting for the cells that a request is not read from. Figures and remarks are only compared
// with their neighbours, and names pass. Any other word may be a type, a status or a unit, and so
// is a doubt. A clerk confirms once that the columns whose cells pass may be ignored. From then on
// a remark that no clerk has seen is a doubt too, until one answers `ignore-column`. That answer
// never covers a new value in a column that gives a currency or a unit.
#pragma once

#include "sheets/traits.h"
#include "sheets/units.h"
#include "sheets/vocabulary.h"

namespace pledger::sheets {

class Values {
 public:
  // All must outlive it.
  Values(const Layout& layout, Doubts& doubts, Traits& traits, Units& units);

  // Takes the cells of the rows that may be requests, in order. `is_unused` is false for a cell
  // that is known as a detail.
  void look_at(const Record& record, size_t column, bool is_unused, Line& line);
  // Drops the doubts of the columns that proved to be free text, and makes the proposals.
  void finish(std::vector<Line>& lines);

  // Whether the column's heading says that its cells may matter to their rows.
  bool may_matter(size_t column) const;

 private:
  struct Seen {
    Headed headed{};
    absl::flat_hash_map<std::string, DoubtId> values;
    std::vector<DoubtId> of_kinds;
    std::map<DoubtId, std::string> multiples;  // The cells of those that may name one.
    bool has_too_many = false;
    bool has_plain_value = false;
    bool is_passed_over = false;  // Its heading is known, and a clerk chose another column instead.
    bool has_passed = false;      // An unused cell gets no question of its own.
    bool is_beside_names = false;  // Such rows take details, so the column may matter anew.
    bool has_currencies = false;   // By its heading.
    bool says_dollars = false;
    std::map<std::string, std::vector<std::string>> examples;  // Of unused cells, by their scope.
    std::set<DoubtId> of_units;  // Values that may name a currency or a multiple.
    std::set<DoubtId> of_gaps;
    std::set<DoubtId> new_remarks;
    std::optional<DoubtId> all_new_remarks;  // It stands in for those, if they are too many.
    std::vector<std::string> first_new_remarks;
    std::set<Topic> remarks_remembered;
    size_t rows = 0;
    size_t kinds = 0;  // Cells such as "Invoice", so that its other values may be kinds too.
    int firms_less_others = 0;
    std::optional<bool> is_first_filled;
    std::string above;  // The last value, if it is in doubt.
  };

  DoubtId alarm_of(size_t column, std::string_view cell);
  void look_at_remark(size_t column, std::string_view cell, Line& line);
  void look_at_gap(size_t column, Line& line);
  void finish(size_t column, std::vector<DoubtId>& dropped);
  void finish_remarks(size_t column, bool is_free, std::vector<DoubtId>& dropped);
  void keep_answers_to_their_values(size_t column);
  Topic topic_of_unused(size_t column, const std::string& scope) const;
  void doubt_multiples(size_t column);
  void doubt_unused_columns();

  const Layout& layout_;
  Doubts& doubts_;
  Traits& traits_;
  Units& units_;
  Words words_;
  std::vector<Seen> columns_;
  std::map<DoubtId, DoubtId> units_of_values_;  // For the values that may also give a unit.
};

// If most lines have no known word for an operation, the column is an export's own types, and each
// is a doubt. Otherwise an unknown word is a slip. `may_propose` says that the file is a new
// export.
void doubt_operations(std::vector<Line>& lines, const Layout& layout, bool may_propose,
                      Doubts& doubts);

}  // namespace pledger::sheets
