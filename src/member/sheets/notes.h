// Accounting for the text around the requests: titles, footnotes, the labels of groups, a sheet's
// name and the heading of the amounts. Any word that is not known may give the amounts another
// unit, or say that rows do not stand, and so is a doubt. Where a profile would decide the
// operation, so is any wording that no clerk has seen.
#pragma once

#include <set>

#include "sheets/units.h"

namespace pledger::sheets {

class Notes {
 public:
  // All but the name must outlive it.
  Notes(const Layout& layout, Doubts& doubts, Units& units, std::string_view own_name);

  // `where` is such as "Row 2". Over only some of the rows, a name may be that of their kind.
  void look_at_title(const std::string& where, std::string_view text, bool heads_rows = false);
  void look_at_sheet(const std::string& name);
  void look_at_heading(size_t column);
  // These two take the records in order: those that are no requests, and those that may be.
  void look_at_note(const Record& record);
  void look_at_line(const Record& record, Line& line);
  void finish();

 private:
  // A note under the headings.
  struct Label {
    size_t row = 0;
    std::string text;
    std::optional<size_t> column;  // Of its only cell that is no remark.
    std::string name;              // That cell.
    std::string folded_name;
    bool is_a_section = false;
    bool has_rows = false;
    bool has_total = false;  // A later row names it again, as "Total for Birch Ltd" does.
  };

  void note_plain_title(const std::string& where, std::string_view text,
                        const std::vector<std::string>& words);
  void doubt_new_plain_titles();
  void note_operations(const std::string& where, std::string_view title);
  void doubt_other_operations();
  void close_label();
  void doubt_groups(const std::vector<Label>& labels);

  const Layout& layout_;
  Doubts& doubts_;
  Units& units_;
  std::vector<std::string> own_name_;  // Its unknown words.
  std::optional<Label> label_;
  std::vector<size_t> remarks_;                                   // The columns that are headed so.
  std::map<std::pair<size_t, bool>, std::vector<Label>> groups_;  // By column and `has_total`.
  std::map<Topic, DoubtId> plain_titles_;   // But for those that only name the saved operation.
  std::set<std::string> saved_operations_;  // Those that the profile gives to rows.
  Words words_;
  std::set<const Verb*> verbs_of_lines_;
  std::map<const Verb*, std::string> verbs_of_titles_;  // With what the title says.
  size_t lines_ = 0;
};

// A record's cells as one text.
std::string text_of(const Record& record);

}  // namespace pledger::sheets
