// What a contract says of its files: their columns, and the operations that a row may ask for.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <string>
#include <vector>

namespace pledger::sheets {

enum class Holds : uint8_t { reference, operation, amount, text };

struct Column {
  std::string name;  // A clerk states its heading with the option NAME_column.
  std::string noun;  // For messages.
  Holds holds{};
  std::vector<std::string> headings;  // As `heading_key` gives them, and the best first.
  // Patterns for other headings, the best first. They only shape what a clerk is asked to confirm.
  std::vector<std::string> hints;
  std::string rivals;  // A pattern for more headings that could as well be this column.
  // Set if it has the amounts of only this operation. Such columns together stand in for those of
  // the operation and the amount.
  std::string operation;
  bool is_optional = false;

  std::string option() const { return name + "_column"; }
};

struct Verb {
  std::string name;
  std::vector<std::string> other_words;  // Folded.
  bool has_amount = true;
  bool may_be_zero = false;  // The form's own rules then decide.
  bool has_series = true;    // Its references are the clerk's own, and not ids that a wallet made.
  // A whole layout may be confirmed to mean it. The others are stated for each file, since a list
  // of cuts may have the same headings as a list of grants.
  bool is_routine = false;
  std::vector<std::string> amount_headings;  // These count only in a list of nothing else.
  bool has_option = false;                   // A clerk may state the file's word with NAME_word.

  std::string option() const { return name + "_word"; }
};

// A column that counts only in the rows whose operation takes it, such as a due date.
struct Detail {
  enum Kind : uint8_t { date, money, percent, days, text };

  std::string name;  // A clerk may state its heading, if the form has the option NAME_column.
  Kind kind{};
  unsigned uses = 0;                  // For the contract's Rules to say which rows take it.
  std::vector<std::string> headings;  // As `heading_key` gives them, and the best first.
  unsigned doubtful_uses = 0;     // In these a clerk confirms that the column means this detail.
  double most_usual_percent = 0;  // A bare number above this may be a sum of money.
  std::string heading_of_sums{};  // One of its headings that may as well be over amounts.
  // If it is in any list, it is no surprise in a row that does not take it, but for these uses.
  bool is_in_any_list = false;
  unsigned uses_that_may_mean_it = 0;
};

// Headings and words, by the names of the options that state them. None is empty.
using Mapping = std::map<std::string, std::string>;

// It has one column of references. Its first verb is proposed for a list that names none, and is
// that of every row if it has no column of operations.
struct Form {
  std::vector<Column> columns;
  std::vector<Verb> verbs;
  // The parts of a mapping that state the headings of details, each with its help.
  std::vector<std::pair<std::string, std::string>> own_options{};
  std::vector<Detail> details{};

  // The help for each part of a mapping, by its name.
  std::vector<std::pair<std::string, std::string>> options() const;
};

// The words that a file may have for an operation. The form must outlive it.
class Words {
 public:
  Words(const Form& form, const Mapping& mapping);

  const Verb* find(std::string_view cell) const;

 private:
  absl::flat_hash_map<std::string, const Verb*> verbs_;
};

}  // namespace pledger::sheets
