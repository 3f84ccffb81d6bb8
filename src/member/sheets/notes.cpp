#include "sheets/notes.h"

#include <absl/strings/match.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <re2/re2.h>

#include "sheets/languages.h"
#include "sheets/text.h"
#include "sheets/vocabulary.h"

namespace pledger::sheets {
namespace {

constexpr size_t kLongestNoteBytes = 4'096;
constexpr size_t kMostGroupsShown = 5;

bool is_alarming(std::string_view text) {
  return may_give_a_unit(text) || (may_unmake_a_row(fold(text)) && !unknown_words_in(text).empty());
}

// Beside unknown words, a lone 3 or 6 may be the exponent of thousands or millions.
std::string figures_of_scale(std::string_view title, std::vector<std::string> figures) {
  if (!may_name_a_unit(title)) {
    std::erase_if(figures,
                  [](const std::string& figure) { return figure != "3" && figure != "6"; });
  }
  return fmt::format("{}", fmt::join(figures, " "));
}

// As "Seite 2 von 2" does. "Zeile 2 bis 5" may be about rows.
bool numbers_the_last_page(std::string_view text) {
  static const RE2 kPage(R"(\pL{3,} (\d\d?) \p{Ll}{1,4} (\d\d?))");
  int page = 0;
  int pages = 0;
  return RE2::FullMatch(text, kPage, &page, &pages) && page == pages && !is_alarming(text);
}

// As "Payments" and "Cancelled" do, and a customer's name, a month and a page's number do not.
bool names_a_kind_of_rows(const std::string& label) {
  static const RE2 kPlural(R"([a-z]{3}s\b|payment|credit)");
  const std::string pattern = pattern_of(label);
  if (is_a_firm(label) || pattern.starts_with("page ")) return false;
  return what_heading_says(heading_key(label)) == Headed::marks ||
         (unknown_words_in(label).empty() && RE2::PartialMatch(pattern, kPlural));
}

}  // namespace

std::string text_of(const Record& record) {
  std::string text;
  for (size_t column = 0; column < record.cells.size(); ++column) {
    const std::string_view cell = record.cell(column).substr(0, kLongestNoteBytes);
    if (text.size() > kLongestNoteBytes) break;
    if (is_blank(cell) || record.look(column).flaws.has(Flaw::merged_down)) continue;
    text.append(text.empty() ? "" : ", ").append(cell);
  }
  return text;
}

Notes::Notes(const Layout& layout, Doubts& doubts, Units& units, std::string_view own_name)
    : layout_(layout),
      doubts_(doubts),
      units_(units),
      own_name_(unknown_words_in(own_name)),
      words_(*layout.form, layout.mapping) {
  for (size_t column = 0; column < layout.keys.size(); ++column) {
    if (what_heading_says(layout.keys[column]) == Headed::remarks) remarks_.push_back(column);
  }
  if (layout.known.keeps_operation) saved_operations_.insert(layout.known.operation);
  for (const auto& [topic, answer] : layout.known.answers) {
    if (words_.find(answer) != nullptr) saved_operations_.insert(answer);
  }
}

void Notes::note_plain_title(const std::string& where, std::string_view text,
                             const std::vector<std::string>& words) {
  note_operations(where, text);
  if (words.empty()) return;
  if (std::ranges::any_of(words, is_dollars)) units_.doubt_dollars(where, text);
  const Topic topic = topic_of("title", "", fmt::format("{}", fmt::join(words, " ")));
  const DoubtId id = units_.doubt({topic, fmt::format("{} says {}", where, in_quotes(text)), true});
  doubts_[id].is_presumed = true;
  const auto agrees = [&](const std::string& word) {
    return saved_operations_.size() == 1 && word.starts_with(*saved_operations_.begin());
  };
  if (!std::ranges::all_of(words, agrees)) plain_titles_[topic] = id;
}

void Notes::note_operations(const std::string& where, std::string_view title) {
  if (is_a_firm(title)) return;
  for (const std::string& word : words_in(fold(title))) {
    for (const Verb& verb : layout_.form->verbs) {
      if (!word.starts_with(verb.name)) continue;
      verbs_of_titles_.try_emplace(&verb, fmt::format("{} says {}", where, in_quotes(title)));
    }
  }
}

// Such as "Repayments" over nothing but draws.
void Notes::doubt_other_operations() {
  if (verbs_of_lines_.size() != 1) return;
  const Verb* sole = *verbs_of_lines_.begin();
  if (!sole->is_routine) return;
  for (const auto& [verb, fact] : verbs_of_titles_) {
    if (absl::StrContains(sole->name, verb->name)) continue;
    units_.doubt({topic_of("operation in a note", sole->name, verb->name),
                  fmt::format("{}, but every row is a {}", fact, sole->name), true});
  }
}

void Notes::look_at_title(const std::string& where, std::string_view text, bool heads_rows) {
  if (!heads_rows && numbers_the_last_page(text)) return;
  std::vector<std::string> unknown =
      heads_rows && !is_a_firm(text) ? unknown_words_in(text) : unknown_words_in_title(text);
  if (const auto [rest, own] = std::ranges::mismatch(unknown, own_name_); own == own_name_.end()) {
    const bool may_be_a_unit = own_name_.size() == 1 && is_alarming(text);  // As in "Euro Ltd".
    if (!may_be_a_unit) unknown.erase(unknown.begin(), rest);
  }
  // Only what will be the same next month belongs to the topic.
  if (!may_give_a_unit(text)) std::ranges::replace_if(unknown, is_a_month_anywhere, "M");
  // Two numbers may be a reference and an amount, unless both are as small as a page's or a day's.
  const std::vector<std::string> figures = figures_in(without_addresses(text));
  const auto is_long = [](const std::string& figure) { return figure.size() > 2; };
  if (figures.size() > 1 && std::ranges::any_of(figures, is_long)) {
    unknown.push_back(fmt::format("{} {}", figures.size(), words_in(pattern_of(text))));
  }
  if (text.size() >= kLongestNoteBytes) unknown.emplace_back("…");
  const std::vector<std::string> telling = telling_words_in(text);
  if (unknown.empty()) return note_plain_title(where, text, telling);
  const bool counts_the_rows = !heads_rows && lines_ > 2 && unknown.size() == 1 &&
                               figures == std::vector{std::to_string(lines_)};
  if (counts_the_rows && !is_alarming(text)) return;
  units_.doubt({topic_of("note", fmt::format("{}", fmt::join(telling, " ")),
                         fmt::format("{}", fmt::join(unknown, " "))),
                fmt::format("{} says {}", where, in_quotes(text)),
                !is_alarming(text) && figures.size() < 2, text, figures_of_scale(text, figures)});
}

// Spreadsheets name a new sheet with one word of their own language and a 1, so one word alone is
// taken to be a known one. A new one may still ask, since "Refunds 1" has that form too.
void Notes::look_at_sheet(const std::string& name) {
  static const RE2 kDefault("Sheet ?1");
  const std::string where = "The sheet's name";
  std::vector<std::string> words = words_in(fold(name));
  if (words.size() > 1 || may_give_a_unit(name) || may_unmake_a_row(fold(name))) {
    return look_at_title(where, name);
  }
  std::erase_if(words, [&](const std::string& word) {
    return RE2::FullMatch(name, kDefault) || is_a_month_or_day(word) || is_a_month_anywhere(word);
  });
  note_plain_title(where, name, words);
}

// A clerk who states or confirms a column knows the word that heads it. More words may be a unit.
void Notes::look_at_heading(size_t column) {
  const std::string heading = layout_.headings[column].substr(0, kLongestNoteBytes);
  const Topic topic = topic_of("heading", "", fold(heading));
  if (!layout_.holds_amounts(column)) {
    // A report may give its unit in the row of headings, over a column with nothing in it.
    if (layout_.ignores(column) && says_a_multiple_of_dollars(fold(heading)))
      units_.doubt({topic, "A column is headed " + in_quotes(heading), false, heading});
    return;
  }
  static const RE2 kDollars(R"(usd|\$|dollar)");
  if (RE2::PartialMatch(fold(heading), kDollars) && !says_a_multiple_of_dollars(fold(heading)) &&
      !may_name_a_multiple(heading)) {
    units_.doubt_dollars("The amounts' heading", heading);
  }
  if (unknown_words_in(heading).empty()) return;
  if (words_in(heading).size() == 1 && !may_give_a_unit(heading)) return;
  units_.doubt(
      {topic, "The amounts are headed " + in_quotes(heading), !may_name_a_unit(heading), heading});
}

void Notes::look_at_note(const Record& record) {
  close_label();
  Label label{record.row, text_of(record)};
  size_t cells = 0;
  for (size_t column = 0; column < record.cells.size(); ++column) {
    const std::string_view cell = record.cell(column).substr(0, kLongestNoteBytes);
    if (is_blank(cell) || record.look(column).flaws.has(Flaw::merged_down)) continue;
    if (std::ranges::binary_search(remarks_, column)) continue;
    label.column = column;
    label.name = cell;
    label.folded_name = fold(cell);
    ++cells;
  }
  if (cells != 1 || layout_.holds_amounts(*label.column)) label.column.reset();
  label_ = std::move(label);
  if (record.row < layout_.heading_row) close_label();
}

void Notes::look_at_line(const Record& record, Line& line) {
  ++lines_;
  if (const Verb* verb = words_.find(line.operation)) verbs_of_lines_.insert(verb);
  if (!label_) return;
  if (!std::exchange(label_->has_rows, true)) {
    label_->is_a_section = label_->column && names_a_kind_of_rows(label_->name);
  }
  if (label_->is_a_section) {
    line.doubts.push_back(doubts_.raise(topic_of("section", "", pattern_of(label_->name)), [&] {
      return Doubt{.fact = "There are rows under " + in_quotes(label_->name),
                   .question = "Are they requests to enter, or are they to be skipped?",
                   .choices = {kEnter, kSkip}};
    }));
  }
  label_->has_total |=
      !record.cell(label_->column).empty() &&
      absl::StrContains(fold(record.cell(label_->column).substr(0, kLongestNoteBytes)),
                        label_->folded_name);
}

void Notes::close_label() {
  if (!label_) return;
  Label label = *std::exchange(label_, std::nullopt);
  if (label.is_a_section && !may_give_a_unit(label.text)) return;
  // A firm may have any word in its name, and a group's total shows that it is a name.
  const bool is_surely_a_name = label.has_total || is_a_firm(label.name);
  const bool may_be_a_name =
      is_surely_a_name ? !may_unmake_a_row(fold(label.text)) && !is_other_currency(label.name)
                       : !is_alarming(label.text) && figures_in(label.text).size() < 2;
  if (!label.has_rows || !label.column || !may_be_a_name) {
    return look_at_title(fmt::format("Row {}", label.row), label.text, label.has_rows);
  }
  std::vector<Label>& labels = groups_[{*label.column, label.has_total}];
  if (labels.size() < kMostGroupsShown) labels.push_back(std::move(label));
}

// The names of groups differ from month to month, so a clerk confirms where they stand.
void Notes::doubt_groups(const std::vector<Label>& labels) {
  constexpr size_t kFewestGroups = 3;
  const Label& first = labels.at(0);
  const Topic topic =
      topic_of("group", layout_.key_of(*first.column), first.has_total ? "sum" : "");
  const bool is_a_habit =
      first.has_total || labels.size() >= kFewestGroups || layout_.known.answers.contains(topic);
  std::vector<std::string> names;
  for (const Label& label : labels) {
    if (!is_a_habit) look_at_title(fmt::format("Row {}", label.row), label.text, true);
    names.push_back(in_quotes(label.name));
  }
  if (!is_a_habit) return;
  doubts_.raise(topic, [&] {
    return Doubt{.fact = fmt::format("The rows are in groups, such as {}", fmt::join(names, ", ")),
                 .question = "Are those only names, which change nothing in the rows under them?",
                 .choices = {kYes},
                 .proposal = kYes,
                 .is_of_file = true};
  });
}

// "Open Bills" has the headings of "Open Invoices", and no word of it is unknown.
void Notes::doubt_new_plain_titles() {
  const Profile& known = layout_.known;
  if (saved_operations_.empty()) return;
  for (const auto& [topic, id] : plain_titles_) {
    if (known.answers.contains(topic)) continue;
    Doubt& doubt = doubts_[id];
    doubt.is_presumed = false;
    doubt.fact += ", which is new, and yet its rows would get the operations of earlier files";
  }
}

void Notes::finish() {
  close_label();
  for (const auto& [place, labels] : groups_) doubt_groups(labels);
  doubt_other_operations();
  doubt_new_plain_titles();
}

}  // namespace pledger::sheets
