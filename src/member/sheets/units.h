// What a file's amounts count. Dollars are the only unit that a saved answer gives a later file.
// Once a layout has had another, each upload states its unit or is asked for it, since no reader
// can tell which of a file's words gave the clerk that unit. The profile keeps the unit in which
// words that name one were last read, and a call that states another is asked about them.
// A layout that only resembles such a one, with a heading in another's place, may be another
// export. It is asked too, but only until a clerk answers dollars.
#pragma once

#include "sheets/doubts.h"

namespace pledger::sheets {

// The unit other than dollars that a file with about these headings once had, in any profile.
// Without `or_renamed`, only files that have gained or lost headings count.
std::optional<Unit> other_unit_of(std::span<const Profile> profiles,
                                  const std::vector<std::string>& keys, bool or_renamed = true);
// Whether the answer is such a unit, which no profile may lose.
bool is_another_unit(const std::string& answer);

class Units {
 public:
  // All must outlive it.
  Units(const Layout& layout, const ReadOptions& options, Doubts& doubts);

  // Words of the file that may give a unit, or say that its rows are no requests.
  struct Words {
    Topic topic{};
    std::string fact;
    bool seem_harmless = false;
    std::string_view text{};
    std::string figures{};  // Those that may give the unit, as in "Scaling factor: 3".
    bool was_seen = true;   // By a clerk, if an answer is saved for the topic.
  };
  DoubtId doubt(const Words& words);
  // The same for a cell in a column that is not read. The caller gives the doubt to its rows.
  DoubtId doubt_cell(size_t column, std::string_view cell);
  // For words that say plain dollars, which a call may contradict. `where` is such as "Row 2".
  void doubt_dollars(const std::string& where, std::string_view text);
  // Call these once all lines are read. The first is for sums such as "$114.50".
  void doubt_signs(const std::vector<Line>& lines);
  void doubt_layout(const std::vector<Line>& lines);

  // Whether some of those words name a multiple, and either plainly or as a clerk has read them.
  bool has_words_against_dollars() const { return has_words_against_dollars_; }

  // For once the doubts are settled and applied. It notes any other unit than dollars in the
  // profile, and fails with `columns_unclear` if the file has two.
  Result<Unit> settle(const std::vector<Line>& lines, Profile& profile) const;

 private:
  bool is_another_stated() const;
  std::optional<Unit> unit_read_for(Topic words) const;
  DoubtId ask_to_read_anyway(Topic topic, const Words& words);
  Result<Unit> unit_in_answers(const std::vector<Line>& lines) const;
  Result<> check_all_rows_agree(const std::vector<Line>& lines) const;

  const Layout& layout_;
  const ReadOptions& options_;
  Doubts& doubts_;
  std::optional<Unit> earlier_;       // The layout's other unit.
  bool is_earlier_borrowed_ = false;  // From a layout that this one only resembles.
  std::optional<DoubtId> of_layout_;
  std::optional<Unit> given_;  // By the call, and not by an answer to a doubt.
  bool has_words_against_dollars_ = false;
  std::map<Topic, DoubtId> naming_a_unit_;
  std::set<DoubtId> of_file_;
  std::map<DoubtId, size_t> of_cells_;  // Each with its column.
};

}  // namespace pledger::sheets
