#include "sheets/units.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>

#include "sheets/text.h"
#include "sheets/vocabulary.h"

namespace pledger::sheets {
namespace {

constexpr const char* kWhenNotToConfirm =
    "currency than US dollars, says that rows are no requests, or is one itself.";

// An export may gain, lose or rename a column or two, and keep its unit.
bool are_about_the_same(const std::vector<std::string>& one,
                        const std::vector<std::string>& other) {
  constexpr size_t kSharedForEachChange = 4;
  std::vector<std::string> shared;
  std::ranges::set_intersection(one, other, std::back_inserter(shared));
  return std::max(one.size(), other.size()) - shared.size() <=
         std::max<size_t>(1, shared.size() / kSharedForEachChange);
}

Topic topic_of_own_unit() { return topic_of("own unit", ""); }

Topic topic_of_unit_read_for(Topic words) {
  return topic_of("read in", std::to_string(uint64_t(words)));
}

// For a reply that was enough to enter this very file, and is sent again after a lost answer.
Unit unit_in_reply(const Confirmation& reply) {
  for (const auto& [number, answer] : reply.answers) {
    if (is_another_unit(answer)) return unit_named(answer).value();
  }
  return Unit::dollars;
}

bool has_money(const Line& line) {
  const auto is_money = [](const DetailCell& cell) { return cell.detail->kind == Detail::money; };
  return !is_nil(line.amount) || std::ranges::any_of(line.details, is_money);
}

}  // namespace

bool is_another_unit(const std::string& answer) {
  return unit_named(answer).value_or(Unit::dollars) != Unit::dollars;
}

std::optional<Unit> other_unit_of(std::span<const Profile> profiles,
                                  const std::vector<std::string>& keys, bool or_renamed) {
  const std::vector<std::string> headings = headings_of_profile(keys);
  for (const Profile& profile : profiles) {
    const bool counts = or_renamed || std::ranges::includes(profile.headings, headings) ||
                        std::ranges::includes(headings, profile.headings);
    if (!counts || !are_about_the_same(profile.headings, headings)) continue;
    for (const auto& [topic, answer] : profile.answers) {
      if (is_another_unit(answer)) return unit_named(answer);
    }
  }
  return std::nullopt;
}

Units::Units(const Layout& layout, const ReadOptions& options, Doubts& doubts)
    : layout_(layout),
      options_(options),
      doubts_(doubts),
      earlier_(other_unit_of(options.profiles, layout.keys, false)),
      given_(options.unit) {
  if (earlier_ || layout.known.answers.contains(topic_of_own_unit())) return;
  earlier_ = other_unit_of(options.profiles, layout.keys);
  is_earlier_borrowed_ = earlier_.has_value();
}

std::optional<Unit> Units::unit_read_for(Topic words) const {
  for (const Topic topic : {topic_of_unit_read_for(words), words}) {
    const auto saved = layout_.known.answers.find(topic);
    if (saved != layout_.known.answers.end()) return unit_named(saved->second);
  }
  return std::nullopt;
}

DoubtId Units::ask_to_read_anyway(Topic topic, const Words& words) {
  return doubts_.raise(topic, [&] {
    return Doubt{.fact = words.fact,
                 .question = fmt::format(
                     "Are the rows to be read all the same? Do not confirm if this "
                     "gives another {}{}",
                     given_ ? fmt::format("unit than {}, another ", name_of(*given_)) : "",
                     kWhenNotToConfirm),
                 .choices = {kYes},
                 .proposal = words.seem_harmless && layout_.known.answers.empty() ? kYes : "",
                 .is_of_file = true,
                 .takes_any_saved_answer = true};
  });
}

DoubtId Units::doubt(const Words& words) {
  const Topic topic =
      words.figures.empty()
          ? words.topic
          : topic_of("figures", std::to_string(uint64_t(words.topic)), words.figures);
  const bool is_plain = says_a_multiple_of_dollars(fold(words.text));
  const bool names_a_unit = is_plain || may_name_a_multiple(words.text);
  const std::optional<Unit> read_in = unit_read_for(topic);
  // Release 0.7 saved only a yes for words that came with a stated unit.
  const auto saved = layout_.known.answers.find(words.topic);
  const bool has_only_a_yes = saved != layout_.known.answers.end() && saved->second == kYes;
  has_words_against_dollars_ |=
      is_plain || (names_a_unit && (read_in ? read_in != Unit::dollars : has_only_a_yes));
  if (given_ || earlier_) {
    const bool is_stated = options_.unit && !options_.unit_is_tried;
    const bool must_ask =
        names_a_unit && (is_stated ? read_in != given_ : !read_in && !words.was_seen);
    const Topic for_unit = topic_of("words against", std::to_string(uint64_t(topic)),
                                    is_stated ? name_of(*given_) : "");
    const DoubtId id =
        ask_to_read_anyway(must_ask ? doubts_.of_this_file(for_unit) : words.topic, words);
    if (must_ask) doubts_.remember(words.topic);
    if (names_a_unit && !must_ask && read_in) doubts_[id].is_presumed = true;
    if (names_a_unit) naming_a_unit_[topic] = id;
    return id;
  }
  const DoubtId id = doubts_.raise(topic, [&] {
    return Doubt{
        .fact = words.fact,
        .question =
            fmt::format("What do the amounts count? Do not confirm if this gives another {}",
                        kWhenNotToConfirm),
        .choices = {kUnitNames.begin(), kUnitNames.end()},
        .proposal = words.seem_harmless && layout_.known.answers.empty() ? kUnitNames[0] : "",
        .is_of_file = true};
  });
  doubts_.save_also_as(id, words.topic);
  if (names_a_unit) naming_a_unit_[topic] = id;
  of_file_.insert(id);
  return id;
}

DoubtId Units::doubt_cell(size_t column, std::string_view cell) {
  const std::string& key = layout_.key_of(column);
  const std::string text = fold(cell);
  // Release 0.7 saved a yes for such a cell unasked, so only an answer about its rows counts.
  const bool was_seen = layout_.known.answers.contains(topic_of("value", key, text));
  const DoubtId id =
      doubt({.topic = topic_of("unit in a cell", key, text),
             .fact = fmt::format("Column {} says {}", layout_.name_of(column), in_quotes(cell)),
             .text = cell,
             .was_seen = was_seen});
  doubts_[id].is_of_file = false;
  // Unless the call states one, such a layout is asked for its unit anyway.
  doubts_[id].is_presumed |= was_seen && earlier_ && (!options_.unit || options_.unit_is_tried);
  of_file_.erase(id);
  of_cells_[id] = column;
  return id;
}

bool Units::is_another_stated() const {
  return options_.unit.value_or(Unit::dollars) != Unit::dollars && !options_.unit_is_tried;
}

void Units::doubt_dollars(const std::string& where, std::string_view text) {
  if (!is_another_stated()) return;
  ask_to_read_anyway(topic_of("dollars against", name_of(*options_.unit), pattern_of(text)),
                     {.fact = fmt::format("{} says {}", where, in_quotes(text))});
}

void Units::doubt_signs(const std::vector<Line>& lines) {
  if (!is_another_stated()) return;
  static const RE2 kSign(R"((?i)(usd|[$＄]|dollars?))");
  std::set<std::string> signs;
  const auto look_at = [&](const Line& line, const std::string& sum) {
    std::string sign;
    if (RE2::PartialMatch(sum, kSign, &sign) && signs.insert(sign).second)
      doubt_dollars(fmt::format("A sum in row {}", line.number), sign);
  };
  for (const Line& line : lines) {
    look_at(line, line.amount);
    for (const DetailCell& cell : line.details) {
      if (cell.detail->kind == Detail::money) look_at(line, cell.text);
    }
  }
}

void Units::doubt_layout(const std::vector<Line>& lines) {
  if (given_ || !earlier_ || std::ranges::none_of(lines, has_money)) return;
  if (doubts_.is_sent_again(options_.confirmation, layout_.known)) {
    given_ = unit_in_reply(options_.confirmation);
    return;
  }
  of_layout_ = doubts_.raise(doubts_.of_this_file(topic_of("unit", "")), [&] {
    return Doubt{.fact = fmt::format("A file with {}these headings was once in {}",
                                     is_earlier_borrowed_ ? "nearly " : "", name_of(*earlier_)),
                 .question = fmt::format(
                     "What do the amounts of this one count?{}",
                     is_earlier_borrowed_
                         ? " An answer of dollars holds for later files with its headings too."
                         : ""),
                 .choices = {kUnitNames.begin(), kUnitNames.end()},
                 .is_of_file = true,
                 .asks_for_unit = true};
  });
  of_file_.insert(*of_layout_);
}

Result<Unit> Units::unit_in_answers(const std::vector<Line>& lines) const {
  std::set<DoubtId> asked = of_file_;
  for (const Line& line : lines) {
    for (const DoubtId id : line.doubts) {
      if (of_cells_.contains(id)) asked.insert(id);
    }
  }
  Unit unit = Unit::dollars;
  for (const DoubtId id : asked) {
    if (!is_another_unit(doubts_.answer_to(id))) continue;
    const Unit answer = unit_named(doubts_.answer_to(id)).value();
    if (unit != Unit::dollars && unit != answer) {
      return fail("columns_unclear", fmt::format("the amounts cannot be in both {} and {}",
                                                 name_of(unit), name_of(answer)));
    }
    unit = answer;
  }
  return unit;
}

// A report may give the unit only on the first row of each group, so a gap repeats the cell above.
Result<> Units::check_all_rows_agree(const std::vector<Line>& lines) const {
  for (const auto& [id, column] : of_cells_) {
    const auto gives_it = std::ranges::find_if(
        lines, [id = id](const Line& line) { return std::ranges::count(line.doubts, id) > 0; });
    if (gives_it == lines.end() || column + 1 >= kMostCellsHashed) continue;
    for (const Line& line : lines) {
      const bool is_gap = column >= line.hashes_of_rest.size() || line.hashes_of_rest[column] == 0;
      if (!line.flaw.empty() || std::ranges::count(line.doubts, id) > 0 ||
          (is_gap && line.number > gives_it->number)) {
        continue;
      }
      return fail(
          "columns_unclear",
          fmt::format("column {} may give row {} another unit than row {}: give each unit a "
                      "file of its own, or delete that column if it gives none",
                      layout_.name_of(column), line.number, gives_it->number));
    }
  }
  return {};
}

Result<Unit> Units::settle(const std::vector<Line>& lines, Profile& profile) const {
  Result<Unit> unit = given_ ? *given_ : unit_in_answers(lines);
  PLEDGER_TRY(unit);
  // Such cells may differ only where a clerk has said of each that it means dollars.
  if (*unit != Unit::dollars || earlier_) PLEDGER_TRY(check_all_rows_agree(lines));
  if (*unit != Unit::dollars || (earlier_ && !is_earlier_borrowed_)) {
    profile.answers[topic_of("other unit", "")] =
        name_of(*unit != Unit::dollars ? *unit : *earlier_);
  } else if (of_layout_) {
    profile.answers[topic_of_own_unit()] = name_of(Unit::dollars);
  }
  for (const auto& [words, id] : naming_a_unit_) {
    const auto has_it = [id = id](const Line& line) { return std::ranges::count(line.doubts, id); };
    if (!of_cells_.contains(id) || std::ranges::any_of(lines, has_it))
      profile.answers[topic_of_unit_read_for(words)] = name_of(*unit);
  }
  return unit;
}

}  // namespace pledger::sheets
