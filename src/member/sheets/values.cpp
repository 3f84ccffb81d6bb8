#include "sheets/values.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <re2/re2.h>

#include <set>

#include "sheets/languages.h"
#include "sheets/text.h"

namespace pledger::sheets {
namespace {

// A column with more different words than this holds names, unless its heading says otherwise.
constexpr size_t kMostKinds = 12;
constexpr size_t kMostKindsAskedAbout = 40;
// Only so much of a remark is looked at, since a workbook may repeat one long text in every row.
constexpr size_t kLongestValueBytes = 1'024;
constexpr size_t kMostRemarksShown = 8;
constexpr size_t kMostUnusedColumnsShown = 40;

bool is_free_text(Headed headed) { return headed == Headed::names || headed == Headed::remarks; }

// A date, a number or a code, unlike "paid 3 may".
bool is_a_figure(const std::string& text, Headed headed) {
  static const RE2 kLedByAWord(R"(^\pL{4,} )");
  if (!has_digit(text)) return false;
  if (headed == Headed::units) return unknown_words_in(text).empty();
  return headed == Headed::unknown && !(RE2::PartialMatch(text, kLedByAWord) &&
                                        RE2::PartialMatch(pattern_of(text), kLedByAWord));
}

// One of the reader's own words, as in "invoice 9", "open" and "sales invoice", is nobody's name.
bool is_a_kind(const std::string& pattern) {
  static const RE2 kOneWord(R"(([a-z]{4,})(?: invoice)?(?:\PL.{0,6}9)?)");
  std::string word;
  return RE2::FullMatch(pattern, kOneWord, &word) && unknown_words_in(word).empty();
}

// As in "in euros" and "500 francs". Elsewhere such a word is as likely that of "real leather".
bool counts_in_a_currency(const std::string& text) {
  static const RE2 kCounted(R"((?:\d|\b[a-z][a-z]?) ([a-z]{3,}))");
  re2::StringPiece rest = text;
  for (std::string word; RE2::FindAndConsume(&rest, kCounted, &word);) {
    if (is_a_foreign_currency(word)) return true;
  }
  return false;
}

// A credit note's remark names the invoice, by a reference of the same series.
bool speaks_of_more(std::string_view remark, const std::string& reference) {
  return std::ranges::any_of(words_in(std::string(remark)), is_other_currency) ||
         (has_digit(remark) && has_digit(reference) && absl::ascii_isalpha(reference[0]) &&
          remark.find(reference) == remark.npos &&
          pattern_of(remark).find(pattern_of(reference)) != remark.npos);
}

// As "euro" and "japanese yen" do.
bool is_a_currencys_name(const std::string& text) {
  static const RE2 kShort(R"((?:[a-z]+ )?([a-z]{3,}))");
  std::string last;
  return RE2::FullMatch(text, kShort, &last) && (last == "eur" || is_a_foreign_currency(last));
}

bool mentions_dollars(const std::string& text) {
  static const RE2 kDollars(R"(\busd\b|\bdollars?\b)");
  return RE2::PartialMatch(text, kDollars);
}

bool says_no(const std::string& text) {
  static const RE2 kNo("no?|false|[0.,]+");
  return RE2::FullMatch(text, kNo);
}

}  // namespace

Values::Values(const Layout& layout, Doubts& doubts, Traits& traits, Units& units)
    : layout_(layout),
      doubts_(doubts),
      traits_(traits),
      units_(units),
      words_(*layout.form, layout.mapping) {
  static const RE2 kOfCurrencies("currency|cr?cy|^curr?$");
  for (const std::string& key : layout.keys) {
    Seen& seen = columns_.emplace_back(Seen{what_heading_says(key)});
    seen.has_currencies = seen.headed == Headed::kinds && RE2::PartialMatch(key, kOfCurrencies);
  }
  for (const Column& stated : layout.form->columns) {
    if (!layout.mapping.contains(stated.option())) continue;
    for (size_t column = 0; column < columns_.size(); ++column) {
      columns_[column].is_passed_over |=
          std::ranges::count(stated.headings, layout.keys[column]) > 0;
    }
  }
}

bool Values::may_matter(size_t column) const {
  return column < columns_.size() && columns_[column].headed != Headed::unknown &&
         columns_[column].headed != Headed::names;
}

DoubtId Values::alarm_of(size_t column, std::string_view cell) {
  return doubts_.raise(topic_of("alarm", layout_.key_of(column), pattern_of(cell)), [&] {
    Doubt doubt = doubt_of_value(layout_, column, in_quotes(cell), {kEnter, kSkip});
    if (is_other_currency(cell)) {
      doubt.question =
          "That may be another currency. Skip such rows, unless they are in US dollars.";
    }
    return doubt;
  });
}

// A report may give a currency or a type only on the first row of each group.
void Values::look_at_gap(size_t column, Line& line) {
  Seen& seen = columns_[column];
  if (seen.above.empty() || !*seen.is_first_filled) return;
  const Topic topic = topic_of("gap", layout_.key_of(column), fold(seen.above));
  line.doubts.push_back(doubts_.raise(topic, [&] {
    return doubt_of_value(layout_, column, "gaps that may stand for " + in_quotes(seen.above));
  }));
  seen.of_gaps.insert(line.doubts.back());
  if (is_other_currency(seen.above)) seen.of_units.insert(line.doubts.back());
}

void Values::look_at_remark(size_t column, std::string_view cell, Line& line) {
  constexpr size_t kMostRemembered = 40;
  constexpr size_t kMostAnswers = 500;  // Free text must not crowd a profile's other answers out.
  Seen& seen = columns_[column];
  const Answers& saved = layout_.known.answers;
  const std::string pattern = pattern_of(cell);
  // Release 0.7 saved `enter` for remarks that no question showed, so only its skips hold.
  Topic topic = topic_of("remark", layout_.key_of(column), pattern);
  auto answer = saved.find(topic);
  if (answer == saved.end() || answer->second != kSkip) {
    topic = topic_of("seen remark", layout_.key_of(column), pattern);
    answer = saved.find(topic);
  }
  const bool is_new = answer == saved.end();
  if (is_new && saved.size() < kMostAnswers && seen.remarks_remembered.size() < kMostRemembered)
    seen.remarks_remembered.insert(topic);
  if (seen.remarks_remembered.contains(topic)) doubts_.remember_if_entered(topic, line);
  if (!is_new && answer->second != kSkip) return;
  if (is_new) {
    if (!seen.all_new_remarks) {
      const Topic all = doubts_.of_this_file(topic_of("remarks", layout_.key_of(column)));
      seen.all_new_remarks = doubts_.raise(
          all, [&] { return doubt_of_value(layout_, column, "", {kEnter, kIgnore}); });
      doubts_.remember(all, kEnter);
    }
    line.doubts.push_back(*seen.all_new_remarks);
    if (seen.new_remarks.size() > kMostKinds) return;
  }
  line.doubts.push_back(doubts_.raise(topic, [&] {
    Doubt doubt = doubt_of_value(layout_, column, in_quotes(cell));
    doubt.question.insert(0, "No earlier file had this remark. ");
    return doubt;
  }));
  if (is_new && seen.new_remarks.insert(line.doubts.back()).second)
    seen.first_new_remarks.push_back(in_quotes(cell));
}

void Values::look_at(const Record& record, size_t column, bool is_unused, Line& line) {
  if (column >= columns_.size()) columns_.resize(column + 1);
  Seen& seen = columns_[column];
  const std::string_view cell = record.cell(column).substr(0, kLongestValueBytes);
  std::string text = fold(cell);
  ++seen.rows;
  if (!seen.is_first_filled) seen.is_first_filled = !text.empty();
  if (seen.headed == Headed::unknown && (text.empty() || is_a_filler(text)))
    traits_.note_gap(column, line);
  if (text.empty()) return look_at_gap(column, line);
  seen.above.clear();
  if (seen.headed != Headed::names && says_a_multiple_of_dollars(text))
    line.doubts.push_back(units_.doubt_cell(column, cell));
  if (!is_free_text(seen.headed) && is_dollars(text) && !std::exchange(seen.says_dollars, true))
    units_.doubt_dollars(fmt::format("Column {}", layout_.name_of(column)), cell);
  const bool is_currency = is_other_currency(cell) && seen.headed != Headed::names;
  const bool is_free = is_free_text(seen.headed);
  const bool is_figure = is_a_figure(text, is_free ? Headed::unknown : seen.headed);
  const bool is_remark =
      (seen.headed == Headed::remarks || (seen.headed == Headed::unknown && !is_figure)) &&
      !is_a_filler(text) && !is_dollars(text);
  const bool is_alarming =
      may_unmake_a_row(text) ||
      (is_remark && (speaks_of_more(cell, line.reference) || counts_in_a_currency(text))) ||
      (is_remark && seen.headed == Headed::remarks && is_a_currencys_name(text));
  if (is_currency || (is_alarming && !is_a_firm(cell))) {
    if (is_currency) seen.above = cell;
    return line.doubts.push_back(alarm_of(column, cell));
  }
  if (is_figure && seen.headed == Headed::unknown)
    traits_.note_figure(column, cell, record.look(column), line);
  if (is_remark) traits_.note_remark(column, cell, line);
  const bool is_a_name =
      is_remark && seen.headed == Headed::unknown && (is_a_firm(cell) || is_an_address(text));
  if (is_remark && is_unused && !is_a_name) look_at_remark(column, cell, line);
  const auto note_unused = [&](bool passes) {
    if (!is_unused || (seen.is_passed_over && is_figure)) return;
    seen.has_passed |= passes;
    const bool is_beside_names = !std::ranges::all_of(line.texts, &std::string::empty);
    const std::string scope = is_beside_names ? scope_of_ignoring(words_.find(line.operation)) : "";
    seen.is_beside_names |= is_beside_names && scope.empty();
    std::vector<std::string>& examples = seen.examples[scope];
    if (examples.size() < (is_remark ? kMostRemarksShown : 1) &&
        std::ranges::count(examples, in_quotes(cell)) == 0) {
      examples.push_back(in_quotes(cell));
    }
  };
  if (seen.has_too_many || is_figure) return note_unused(is_figure);
  const bool is_firm = (seen.headed != Headed::kinds && is_a_firm(cell)) ||
                       (seen.headed == Headed::unknown && is_an_address(text));
  seen.firms_less_others += is_firm ? 1 : -1;
  const Verb* verb = words_.find(text);
  if (is_dollars(text) || is_firm || (is_a_filler(text) && seen.headed != Headed::kinds) ||
      (seen.headed == Headed::marks && says_no(text)) ||
      (verb != nullptr && verb == words_.find(line.operation))) {
    seen.has_plain_value = true;
    if (is_firm) note_unused(true);
    return;
  }
  if (seen.headed != Headed::kinds && seen.headed != Headed::units) text = pattern_of(text);
  if (seen.headed == Headed::unknown && text == "M") return note_unused(true);
  note_unused(false);
  auto found = seen.values.find(text);
  if (found == seen.values.end()) {
    seen.has_too_many |= !seen.has_currencies &&
                         seen.values.size() == (is_free ? kMostKinds + 1 : kMostKindsAskedAbout);
    if (seen.has_too_many) return;
    const DoubtId id = doubts_.raise(topic_of("value", layout_.key_of(column), text), [&] {
      return doubt_of_value(layout_, column, in_quotes(cell));
    });
    found = seen.values.emplace(text, id).first;
    if (!is_free && may_name_a_multiple(cell)) seen.multiples.emplace(id, cell);
    if (!is_free && (mentions_dollars(text) || may_name_a_unit(cell))) seen.of_units.insert(id);
    if (is_a_kind(text)) seen.of_kinds.push_back(found->second);
  }
  seen.kinds += std::ranges::count(seen.of_kinds, found->second);
  if (seen.headed == Headed::kinds && !layout_.key_of(column).ends_with("status")) {
    seen.above = cell;
  }
  line.doubts.push_back(found->second);
}

void Values::finish(size_t column, std::vector<DoubtId>& dropped) {
  Seen& seen = columns_[column];
  const std::string& key = layout_.key_of(column);
  const bool was_asked = std::ranges::any_of(seen.values, [&](const auto& value) {
    return layout_.known.answers.contains(topic_of("value", key, value.first));
  });
  const bool has_many = seen.values.size() > kMostKinds;
  const bool has_firms = seen.firms_less_others > 0 && seen.kinds == 0;
  // A later file may have too few rows to show that the column holds names.
  const bool seems_free =
      seen.headed == Headed::unknown && !was_asked &&
      (has_many || has_firms || layout_.known.answers.contains(topic_of("names", key)));
  if (seems_free) doubts_.remember(topic_of("names", key));
  const bool has_kinds =
      !has_many && (was_asked || (seen.kinds > (seen.rows > 2 ? 1 : 0) && seen.values.size() > 1));
  const bool is_of_names = seems_free || (is_free_text(seen.headed) && !has_kinds);
  if (!is_of_names) doubt_multiples(column);
  if (!is_of_names) keep_answers_to_their_values(column);
  finish_remarks(column, is_of_names, dropped);
  seen.has_passed |= is_of_names && !seen.examples.empty();
  if (!is_of_names || (seems_free && has_firms)) traits_.forget_remarks(column);
  if (seen.has_too_many && !is_of_names) {
    doubts_.raise(topic_of("column", key), [&] {
      Doubt doubt = doubt_of_value(layout_, column, "words", {kIgnore});
      doubt.is_of_file = true;
      return doubt;
    });
  }
  // A word that all rows have tells none of them apart. In a known layout it is a change.
  const bool is_uniform = seen.values.size() == 1 && !seen.has_plain_value &&
                          seen.headed != Headed::marks && layout_.known.answers.empty();
  for (const auto& [value, id] : seen.values) {
    if (is_of_names || seen.has_too_many) dropped.push_back(id);
    if (is_of_names || !is_uniform || !*seen.is_first_filled || may_give_a_unit(value)) continue;
    doubts_[id].proposal = kEnter;
  }
}

// The first file's remarks are shown by the question about unused columns.
void Values::finish_remarks(size_t column, bool is_free, std::vector<DoubtId>& dropped) {
  const Seen& seen = columns_[column];
  if (!seen.all_new_remarks) return;
  const Answers& saved = layout_.known.answers;
  const std::string& key = layout_.key_of(column);
  const auto is_vouched_for = [&](const auto& each) {
    return saved.contains(topic_of_unused(column, each.first));
  };
  const bool asks = is_free && std::ranges::any_of(seen.examples, is_vouched_for) &&
                    !saved.contains(doubts_.of_this_file(topic_of("remarks", key)));
  const bool has_many = seen.new_remarks.size() > kMostKinds;
  if (!asks || has_many)
    dropped.insert(dropped.end(), seen.new_remarks.begin(), seen.new_remarks.end());
  if (!asks || !has_many) dropped.push_back(*seen.all_new_remarks);
  Doubt& all = doubts_[*seen.all_new_remarks];
  all.fact += fmt::format("remarks that no earlier file had: {} and perhaps more",
                          fmt::join(seen.first_new_remarks, ", "));
  all.question.replace(0, all.question.find('?') + 1,
                       "Read them in the file. Are all those rows requests to enter? If not, "
                       "delete the others first.");
}

// A column has currencies or units if its heading says so, or if it has ever named dollars.
void Values::keep_answers_to_their_values(size_t column) {
  const Seen& seen = columns_[column];
  const Topic topic = topic_of("of money", layout_.key_of(column));
  const bool names_dollars =
      seen.says_dollars || std::ranges::any_of(seen.values, [](const auto& value) {
        return mentions_dollars(value.first);
      });
  if (names_dollars && !is_free_text(seen.headed)) doubts_.remember(topic);
  for (const DoubtId id : seen.of_units) keep_to_its_value(doubts_[id]);
  if (is_free_text(seen.headed) ||
      (!seen.has_currencies && !names_dollars && !layout_.known.answers.contains(topic))) {
    return;
  }
  for (const auto& [value, id] : seen.values) keep_to_its_value(doubts_[id]);
  for (const DoubtId id : seen.of_gaps) keep_to_its_value(doubts_[id]);
}

Topic Values::topic_of_unused(size_t column, const std::string& scope) const {
  const char* of_routine_rows = columns_[column].is_beside_names ? "beside names" : "";
  return topic_of("unused", layout_.key_of(column), scope.empty() ? of_routine_rows : scope);
}

// Among several types or statuses, a word such as "Milestone" is no unit.
void Values::doubt_multiples(size_t column) {
  static const RE2 kOfCurrencies("curr|cr?cy");
  const Seen& seen = columns_[column];
  if (seen.multiples.size() < seen.values.size() && seen.headed != Headed::units &&
      !RE2::PartialMatch(layout_.key_of(column), kOfCurrencies)) {
    return;
  }
  for (const auto& [id, cell] : seen.multiples)
    units_of_values_[id] = units_.doubt_cell(column, cell);
}

// No list of words could tell "already paid" from "Cloth", so a clerk vouches for the column.
void Values::doubt_unused_columns() {
  const Answers& saved = layout_.known.answers;
  std::string topics;
  std::vector<std::string> shown;
  for (size_t column = 0; column < columns_.size(); ++column) {
    const Seen& seen = columns_[column];
    if (!seen.has_passed) continue;
    const std::string& key = layout_.key_of(column);
    for (const auto& [scope, examples] : seen.examples) {
      const Topic topic = topic_of_unused(column, scope);
      if (saved.contains(topic) || (scope.empty() && saved.contains(topic_of("column", key))))
        continue;
      doubts_.remember(topic);
      topics += fmt::format("{} ", uint64_t(topic));
      if (shown.size() == kMostUnusedColumnsShown) shown.emplace_back("and more");
      if (shown.size() > kMostUnusedColumnsShown) continue;
      shown.push_back(fmt::format("{} (as in {}{})", layout_.name_of(column),
                                  fmt::join(examples, ", "), scope.empty() ? "" : " for " + scope));
    }
  }
  if (shown.empty()) return;
  doubts_.raise(topic_of("unused columns", "", topics), [&] {
    return Doubt{.fact = fmt::format("The wallet does not read column {}", fmt::join(shown, ", ")),
                 .question =
                     "May all of that be ignored, in later files too? If it says that a "
                     "row is no request, delete that row first.",
                 .choices = {kYes},
                 .proposal = kYes,
                 .is_of_file = true,
                 .is_last = true};
  });
}

void Values::finish(std::vector<Line>& lines) {
  std::vector<DoubtId> dropped;
  for (size_t column = 0; column < columns_.size(); ++column) finish(column, dropped);
  doubt_unused_columns();
  std::ranges::sort(dropped);
  for (Line& line : lines) {
    for (const auto& [value, unit] : units_of_values_) {
      if (std::ranges::count(line.doubts, value) > 0 && std::ranges::count(line.doubts, unit) == 0)
        line.doubts.push_back(unit);
    }
    std::erase_if(line.doubts, [&](DoubtId id) { return std::ranges::binary_search(dropped, id); });
  }
}

void doubt_operations(std::vector<Line>& lines, const Layout& layout, bool may_propose,
                      Doubts& doubts) {
  if (!layout.operation) return;
  const Words words(*layout.form, layout.mapping);
  const auto topic = [&](const Line& line) {
    return topic_of("operation", layout.key_of(*layout.operation), fold(line.operation));
  };
  const Words own_words(*layout.form, {});
  const auto known = std::ranges::count_if(
      lines, [&](const Line& line) { return own_words.find(line.operation) != nullptr; });
  const bool has_own_words = 2 * known >= std::ssize(lines);
  if (has_own_words && layout.known.answers.empty()) return;
  std::vector<std::string> choices;
  for (const Verb& verb : layout.form->verbs) {
    if (verb.is_routine) choices.push_back(verb.name);
  }
  choices.emplace_back(kSkip);
  std::set<DoubtId> raised;
  for (Line& line : lines) {
    if (!line.flaw.empty() || is_blank(line.operation) || words.find(line.operation) != nullptr ||
        (has_own_words && !layout.known.answers.contains(topic(line)))) {
      continue;
    }
    line.doubts.push_back(doubts.raise(topic(line), [&] {
      Doubt doubt = doubt_of_value(layout, *layout.operation, in_quotes(line.operation), choices);
      doubt.question = "Which operation are such rows, or are they to be skipped?";
      doubt.gives_operation = true;
      return doubt;
    }));
    raised.insert(line.doubts.back());
  }
  if (may_propose && raised.size() == 1) doubts[*raised.begin()].proposal = choices[0];
}

}  // namespace pledger::sheets
