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

// Headings and words, by the names of the options that state them. None is empty.
using Mapping = std::map<std::string, std::string>;

// It has one column of references. Its first verb is proposed for a list that names none, and is
// that of every row if it has no column of operations.
struct Form {
  std::vector<Column> columns;
  std::vector<Verb> verbs;
  // Parts of a mapping that only the contract's Rules read, each with its help.
  std::vector<std::pair<std::string, std::string>> own_options{};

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
