// Whatever the reader cannot account for is a doubt. Each is settled by an answer in the layout's
// profile, or else becomes a question, and no file is read while one is open. A saved answer covers
// only the values and the operation that it was given for.
#pragma once

#include <set>

#include "base/bytes.h"
#include "sheets/layout.h"
#include "sheets/line.h"

namespace pledger::sheets {

// The answers, beside the name of an operation or of a unit.
inline constexpr const char* kYes = "yes";
inline constexpr const char* kEnter = "enter";
inline constexpr const char* kSkip = "skip";
inline constexpr const char* kIgnore = "ignore-column";

// A topic names the evidence that an answer rests on, so a file with other evidence asks again.
Topic topic_of(std::string_view kind, std::string_view column, std::string_view text = "");

// Part of the topic of an answer that a column may be ignored. It is empty for the operations that
// whole exports have. Each other one has its own, since a cell that an acceptance can do without
// may be what keeps a repricing to one loan.
std::string scope_of_ignoring(const Verb* verb);

struct Doubt {
  std::string fact;      // What the file has. It also says why rows were skipped.
  std::string question;  // What the clerk is to say about that.
  std::vector<std::string> choices;
  std::string proposal;     // Empty if a wrong answer is too likely for one to be proposed.
  bool is_of_file = false;  // As opposed to the lines that have it.
  // The topic under which kIgnore is kept, which settles every doubt that has it here.
  std::optional<Topic> column;
  bool is_aside = false;                // It is asked only along with others.
  bool is_last = false;                 // It is asked after those about single rows and values.
  bool is_presumed = false;             // With no saved answer, it takes its first choice unasked.
  bool gives_operation = false;         // Its answer is the operation of the lines that have it.
  bool takes_any_saved_answer = false;  // It only asks whether a clerk has seen the fact.
  bool asks_for_unit = false;           // Of this upload alone, so its answer is not saved.
};

// About the rows that have something in a column that says what kind they are.
Doubt doubt_of_value(const Layout& layout, size_t column, std::string_view shown,
                     std::vector<std::string> choices = {kEnter, kSkip, kIgnore});

// No answer about the column's other values then settles such a doubt.
void keep_to_its_value(Doubt& doubt);

struct Question {
  std::string text;
  std::vector<uint32_t> rows;
  std::vector<std::string> choices;
  std::string proposal;
};

// They are numbered from 1.
struct Questions {
  std::string code;
  std::vector<Question> list;
  bool is_only_of_unit = false;  // A stated unit would leave none.
};

class Doubts {
 public:
  // The file must outlive it.
  explicit Doubts(ByteView file) : file_(file) {}

  // For an answer that says nothing of other files, as when this one contradicts itself.
  Topic of_this_file(Topic topic) const;
  // Whether this very file was entered with this reply before.
  bool is_sent_again(const Confirmation& reply, const Profile& saved) const;

  // `describe` returns a Doubt, and is called only for a new topic.
  template <class Describe>
  DoubtId raise(Topic topic, Describe describe) {
    const auto [found, is_new] = ids_.try_emplace(topic, DoubtId(doubts_.size()));
    if (is_new) doubts_.push_back({topic, describe()});
    return found->second;
  }
  // Fails with `columns_unclear` once there are so many that reading on would only fill the memory.
  Result<> check_room() const;
  // The profile gains the answer unasked, if a clerk confirms this file.
  void remember(Topic topic, const char* answer = kYes) { remembered_[topic] = answer; }
  // The same for kEnter, but only if the row is not skipped, since nobody is asked about one that
  // is.
  void remember_if_entered(Topic topic, const Line& line) {
    of_entered_rows_.emplace_back(topic, line.number);
  }
  // The file contradicts the saved answer, so the profile loses it.
  void forget(Topic topic) { forgotten_.push_back(topic); }
  // Once a clerk confirms this file, the doubt's answer is that to the topic as well.
  void save_also_as(DoubtId id, Topic topic) { doubts_.at(size_t(id)).other_topics.insert(topic); }
  Doubt& operator[](DoubtId id) { return doubts_.at(size_t(id)).doubt; }

  // Answers them from the profile and the confirmation, and adds the latter's answers to the
  // profile. If any stays open, it sets `open` and fails with `needs_confirmation`. It fails with
  // `reading_changed` if the profile has answered in the confirmation's place.
  Result<> settle(const std::vector<Line>& lines, const Confirmation& confirmation,
                  Profile& profile, Questions& open);

  // These are for once they are settled.
  void apply(std::vector<Line>& lines, Skipped& skipped) const;
  const std::string& answer_to(DoubtId id) const { return doubts_.at(size_t(id)).answer; }

 private:
  struct Entry {
    Topic topic{};
    Doubt doubt;
    std::string answer;
    std::set<Topic> other_topics;
  };

  void answer_from(const Answers& answers);
  const Entry* reason_to_skip(const Line& line) const;
  // The rows of each doubt that has no answer and still matters.
  std::map<size_t, std::vector<uint32_t>> still_open(const std::vector<Line>& lines) const;
  Result<> take(const Confirmation& confirmation, std::span<const size_t> asked,
                Answers& answers) const;
  void save_what_follows(const std::vector<Line>& lines, Answers& answers);

  ByteView file_;
  mutable std::optional<uint64_t> hash_of_file_;
  std::vector<Entry> doubts_;
  Answers remembered_;
  std::vector<std::pair<Topic, uint32_t>> of_entered_rows_;
  std::vector<Topic> forgotten_;
  absl::flat_hash_map<Topic, DoubtId> ids_;
};

}  // namespace pledger::sheets
