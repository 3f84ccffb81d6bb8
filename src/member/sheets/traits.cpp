#include "sheets/traits.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <re2/re2.h>

#include "sheets/damage.h"
#include "sheets/text.h"
#include "sheets/vocabulary.h"

namespace pledger::sheets {
namespace {

constexpr size_t kMostTraitsAskedAbout = 12;
constexpr size_t kMostTraitsKept = 1'000;
constexpr size_t kMostColumnsWithTraits = 256;
constexpr size_t kLongestCodeBytes = 3;
constexpr const char* kAnyOther = "*";
constexpr const char* kNothing = "0";

bool is_most(size_t part, size_t whole) { return 3 * part >= 2 * whole; }

// The letters of a random code, which follow digits again and again, say nothing.
std::string letters_of(std::string_view cell) {
  static const RE2 kRandom("9[a-z].*9[a-z]");
  std::string pattern = pattern_of(cell);
  if (RE2::PartialMatch(pattern, kRandom)) return kAnyOther;
  std::erase_if(pattern, [](char c) { return absl::ascii_isascii(c) && !absl::ascii_isalpha(c); });
  return pattern;
}

// Some systems give each kind of document a range of plain numbers, far from the others.
bool has_wide_gap(std::vector<uint64_t> numbers) {
  std::ranges::sort(numbers);
  std::vector<uint64_t> gaps;
  for (size_t at = 1; at < numbers.size(); ++at) gaps.push_back(numbers[at] - numbers[at - 1]);
  std::erase(gaps, 0);
  std::ranges::sort(gaps);
  return !gaps.empty() && gaps.back() / 1'000 > gaps[(gaps.size() - 1) / 2];
}

std::string range_of(uint64_t number) {
  const std::string digits = std::to_string(number);
  const size_t leading = std::clamp<size_t>(digits.size() / 2, 1, 3) - 1;
  return fmt::format("{} {}", digits.size(), digits.substr(0, leading));
}

// A narrower range. Those who skip 70001 say nothing of 10000.
std::string neighbourhood_of(uint64_t number) {
  const std::string digits = std::to_string(number);
  return fmt::format("{} {}", digits.size(),
                     digits.substr(0, std::clamp<size_t>(digits.size(), 4, 6) - 3));
}

// A wider one.
std::string region_of(uint64_t number) {
  const std::string digits = std::to_string(number);
  return fmt::format("{} {}", digits.size(), digits[0]);
}

}  // namespace

void Traits::note(Facet facet, std::string value, std::string_view cell, Line& line) {
  if (facet.first >= kMostColumnsWithTraits && layout_.ignores(facet.first)) return;
  auto& known = known_[facet];
  if (known.size() >= kMostTraitsKept && !known.contains(value) &&
      !layout_.known.answers.contains(topic("asked", {}, facet, value))) {
    value = kAnyOther;
  }
  const auto [found, is_new] = known.try_emplace(value, TraitId(traits_.size()));
  if (is_new) traits_.push_back({facet, std::move(value), in_quotes(cell)});
  line.traits.push_back(found->second);
}

void Traits::note_gap(size_t column, Line& line) {
  // Some invoices are payable at sight.
  if (absl::StrContains(layout_.key_of(column), "due")) return;
  note({column, Aspect::date}, kNothing, "", line);
}

void Traits::note_figure(size_t column, std::string_view cell, Look look, Line& line) {
  const bool is_short = cell.size() <= kLongestCodeBytes;
  // A column that mostly repeats the amount may give what is left of it, unless a clerk chose.
  const char* other = cell == line.amount && layout_.mapping.empty() ? "=" : kAnyOther;
  note({column, Aspect::code}, is_short ? fold(cell) : other, cell, line);
  if (cell.find_first_not_of("0.,-$ ") == cell.npos) return note_gap(column, line);
  std::string shape = letters_of(cell);
  static const RE2 kCompactDate(R"(20\d\d[01]\d[0-3]\d)");
  if (look.flaws.has(Flaw::date) || absl::StrContains(shape, 'M') ||
      (!is_short && (RE2::FullMatch(cell, kCompactDate) || is_a_date(fold(cell))))) {
    return note({column, Aspect::date}, "D", cell, line);
  }
  if (!is_short && (cell.starts_with('-') || cell.starts_with('(') || cell.ends_with('-'))) {
    shape += '-';
  }
  note({column, Aspect::shape}, std::move(shape), cell, line);
}

void Traits::note_remark(size_t column, std::string_view cell, Line& line) {
  note({column, Aspect::wording}, pattern_of(cell), cell, line);
}

void Traits::note_colours(size_t column, Look look, Line& line) {
  note({column, Aspect::ink}, std::to_string(look.ink), line.amount, line);
  note({column, Aspect::fill}, std::to_string(look.fill), line.amount, line);
}

void Traits::note_references(Peers& peers) {
  std::vector<uint64_t> numbers;
  for (Line* line : peers.lines) {
    const std::string& reference = line->reference;
    // Systems number their documents in capitals, and a person may call a request anything.
    const bool is_typed = peers.name_their_operation && absl::ascii_islower(reference[0]);
    if (is_typed || !has_digit(reference) || damage_to(reference)) continue;
    note({*layout_.reference, Aspect::series}, letters_of(reference), reference, *line);
    if (uint64_t number = 0; absl::SimpleAtoi(reference, &number)) {
      numbers.push_back(number);
      note({*layout_.reference, Aspect::range}, range_of(number), reference, *line);
    }
  }
  peers.has_far_numbers = has_wide_gap(std::move(numbers));
}

Topic Traits::topic(std::string_view kind, const Peers& peers, Facet facet,
                    std::string_view value) const {
  return topic_of(fmt::format("{} {} {}", kind, int(facet.second), peers.operation),
                  layout_.key_of(facet.first), value);
}

bool Traits::tells_apart(const Peers& peers, Facet facet, const Holders& holders) {
  const Answers& saved = layout_.known.answers;
  if (saved.contains(topic("mixed", peers, facet))) return true;
  const size_t rows = peers.lines.size();
  size_t filled = 0;
  size_t most = 0;
  bool has_others = false;
  for (const auto& [id, lines] : holders) {
    const bool is_other = traits_[size_t(id)].value == kAnyOther;
    has_others |= is_other;
    filled += lines.size();
    if (!is_other) most = std::max(most, lines.size());
  }
  const std::string& first = traits_[size_t(holders.begin()->first)].value;
  const bool has_exceptions = holders.size() > 1 && is_most(most, rows);
  // Stripes give two rows in three one fill.
  if (facet.second == Aspect::fill) return has_exceptions && rows > 3;
  if (facet.second == Aspect::range) {
    // Release 0.5 saved answers for all numbers of four digits, or of five.
    for (const char* length : {"4 ", "5 "}) {
      const auto old = saved.find(topic("trait", peers, facet, length));
      if (old != saved.end() && old->second == kSkip) return true;
    }
    return peers.has_far_numbers && holders.size() > 1 &&
           (has_exceptions || !peers.name_their_operation);
  }
  if (facet.second == Aspect::series) {
    // Whoever gives each row its operation may also give each a reference of its own kind.
    const bool has_series = most > 1 || (!has_others && !peers.name_their_operation);
    const bool is_mixed = has_exceptions || (has_series && holders.size() > 1 &&
                                             holders.size() <= kMostTraitsAskedAbout);
    // A confirmed export's only series is part of its layout, so a list of credit notes asks.
    const bool is_sole = holders.size() == 1 && most > 1 && !peers.name_their_operation;
    if (is_sole) doubts_.remember(topic("trait", peers, facet, first), kEnter);
    if (is_mixed || is_sole) doubts_.remember(topic("mixed", peers, facet));
    return is_mixed;
  }
  // A date that only some rows have may say that those were paid, or that the others are held.
  if (facet.second == Aspect::date) {
    if (holders.size() > 1) doubts_.remember(topic("mixed", peers, facet));
    return holders.size() > 1;
  }
  const auto value_of = [&](const auto& holder) { return traits_[size_t(holder.first)].value; };
  // A short file may by chance make an exception of what a confirmed one showed to be common.
  const auto is_new = [&](const auto& holder) {
    const Topic common = topic("common", peers, facet, value_of(holder));
    if (is_most(holder.second.size(), rows)) doubts_.remember(common);
    return !saved.contains(common);
  };
  const bool has_news = std::ranges::count_if(holders, is_new) > 0;
  if (is_most(rows - filled, rows)) return has_news && facet.second != Aspect::code;
  // A remark with a number is likely an order's, so it must be rarer to stand out.
  const auto has_number = [&](const auto& holder) { return has_digit(value_of(holder)); };
  if (facet.second == Aspect::wording && rows > 2 && 2 * filled <= rows &&
      !std::ranges::all_of(holders, has_number)) {
    return has_news;
  }
  // One digit, or one remark with no number, that only some rows have is a tick.
  const bool is_a_tick =
      filled < rows && has_news &&
      (facet.second == Aspect::wording ? !has_digit(first)
                                       : facet.second == Aspect::code && first.size() == 1);
  const bool has_few_kinds = (holders.size() > 1 || is_a_tick) && holders.size() <= 3 &&
                             !has_others && filled >= 2 * holders.size();
  // Unlike quantities, codes have one length and repeat.
  const bool has_codes =
      facet.second == Aspect::code && !has_others && holders.size() > 3 &&
      holders.size() <= kMostTraitsAskedAbout && 2 * filled >= 3 * holders.size() &&
      std::ranges::all_of(holders,
                          [&](auto& each) { return value_of(each).size() == first.size(); });
  if (has_exceptions || has_few_kinds || has_codes) {
    if (saved.contains(topic("varies", peers, facet))) return false;
    doubts_.remember(topic("mixed", peers, facet));
    return true;
  }
  if (holders.size() > 2 || has_others) doubts_.remember(topic("varies", peers, facet));
  return false;
}

Doubt Traits::describe(const Trait& trait, bool is_usual, bool is_one_of_many) const {
  const auto [column, aspect] = trait.facet;
  const bool is_exact =
      aspect == Aspect::wording || (aspect == Aspect::code && has_digit(trait.value));
  std::string shown = (is_exact && !is_one_of_many ? "" : "values like ") + trait.example;
  if (aspect == Aspect::date) shown = trait.value == kNothing ? "no date" : "a date";
  if (is_one_of_many) return doubt_of_value(layout_, column, shown, {kIgnore});
  Doubt doubt = doubt_of_value(layout_, column, shown);
  if (aspect == Aspect::ink || aspect == Aspect::fill) {
    doubt.fact = "Some amounts have the colours that " + trait.example + " has";
  }
  if (is_usual) {
    doubt.proposal = kEnter;
    doubt.is_aside = true;
  } else {
    doubt.question.insert(0, "That sets these rows apart from others. ");
  }
  return doubt;
}

// Numbers grow into other ranges, so a saved skip holds only near those that it was given for.
// Where numbers lie all over, as those of customers' cheques do, it holds for their regions.
// Numbers that follow each other there may be a series of invoices. An answer about such a run
// holds only near it, and so does any answer to enter rows.
void Traits::add_doubts(const Peers& peers, const Trait& trait, DoubtId id,
                        std::span<Line* const> lines) {
  const Answers& saved = layout_.known.answers;
  const auto is_skipped = [&](Topic one) { return saved.contains(one) && saved.at(one) == kSkip; };
  const Topic of_trait = topic("trait", peers, trait.facet, trait.value);
  const bool was_skipped = is_skipped(of_trait);
  std::multimap<uint64_t, Line*> numbered;
  std::set<std::string> neighbourhoods;
  for (Line* line : lines) {
    uint64_t number = 0;
    if (trait.facet.first == layout_.reference && absl::SimpleAtoi(line->reference, &number)) {
      numbered.emplace(number, line);
      neighbourhoods.insert(neighbourhood_of(number));
    } else {
      line->doubts.push_back(id);
    }
  }
  const auto about = [&](std::string_view kind, const std::string& place) {
    return topic(kind, peers, trait.facet, place);
  };
  const auto is_in_a_run = [&](uint64_t number) {
    return numbered.contains(number - 1) || numbered.contains(number + 1);
  };
  std::set<Topic> runs;
  for (const auto& [number, line] : numbered) {
    if (is_in_a_run(number)) runs.insert(about("run", neighbourhood_of(number)));
  }
  std::map<std::pair<Topic, bool>, Topic> questions;  // By region, and whether it is about runs.
  for (const auto& [number, line] : numbered) {
    const Topic region = about("region", region_of(number));
    const Topic run = about("run", neighbourhood_of(number));
    Topic own = about("near", neighbourhood_of(number));
    Topic asked = own;
    if (neighbourhoods.size() > kMostTraitsAskedAbout || saved.contains(region)) {
      const bool may_be_of_a_run = (runs.contains(run) || saved.contains(run)) && !is_skipped(run);
      const bool is_alone = !is_in_a_run(number);
      if (!is_alone) own = run;
      if (saved.contains(own)) {
        asked = own;
      } else if (is_alone && !may_be_of_a_run && (is_skipped(region) || !saved.contains(region))) {
        asked = region;
        if (!was_skipped) own = region;
      } else {
        asked = questions.try_emplace({region, !is_alone}, own).first->second;
      }
    }
    const std::string& reference = line->reference;
    const auto describe = [&] {
      return doubt_of_value(layout_, *layout_.reference, "values like " + in_quotes(reference));
    };
    line->doubts.push_back(was_skipped ? doubts_.raise(asked, describe) : id);
    if (!saved.contains(was_skipped ? asked : of_trait))
      doubts_.save_also_as(line->doubts.back(), own);
  }
}

// A saved answer holds even in a file where nothing stands out.
void Traits::doubt(const Peers& peers, Facet facet, const Holders& holders) {
  const bool is_telling = known_.contains(facet) && tells_apart(peers, facet, holders);
  const auto topic_for = [&](TraitId id) {
    return topic("trait", peers, facet, traits_[size_t(id)].value);
  };
  const auto is_open = [&](const auto& holder) {
    return !layout_.known.answers.contains(topic_for(holder.first));
  };
  const bool has_many = size_t(std::ranges::count_if(holders, is_open)) > kMostTraitsAskedAbout;
  for (const auto& holder : holders) {
    if (!is_telling && is_open(holder)) continue;
    const bool is_usual = holders.size() > 1 && is_most(holder.second.size(), peers.lines.size()) &&
                          std::ranges::all_of(holders, is_open);
    const bool is_one_of_many = has_many && !is_usual && is_open(holder);
    const DoubtId id = doubts_.raise(
        is_one_of_many ? topic("many", peers, facet) : topic_for(holder.first),
        [&] { return describe(traits_[size_t(holder.first)], is_usual, is_one_of_many); });
    if (is_one_of_many) {
      for (Line* line : holder.second) line->doubts.push_back(id);
    } else {
      doubts_.remember(topic("asked", {}, facet, traits_[size_t(holder.first)].value));
      add_doubts(peers, traits_[size_t(holder.first)], id, holder.second);
    }
  }
}

void Traits::doubt_odd_lines(std::vector<Line>& lines) {
  const Words words(*layout_.form, layout_.mapping);
  std::map<std::string, Peers> by_operation;
  for (Line& line : lines) {
    const Verb* verb = words.find(line.operation);
    if (!line.flaw.empty() || line.may_be_a_total || line.is_marked_as_entered ||
        (verb == nullptr ? line.doubts.empty() : !verb->has_amount)) {
      continue;
    }
    const std::string operation = verb != nullptr ? verb->name : fold(line.operation);
    Peers& peers = by_operation[operation];
    peers.operation = operation;
    peers.name_their_operation = verb != nullptr && layout_.stated_operation.empty();
    peers.lines.push_back(&line);
  }
  for (auto& [operation, peers] : by_operation) {
    const Verb* verb = words.find(operation);
    if (verb == nullptr || verb->has_series) note_references(peers);
    std::map<Facet, Holders> facets;
    for (Line* line : peers.lines) {
      for (const TraitId id : line->traits) facets[traits_[size_t(id)].facet][id].push_back(line);
    }
    for (const auto& [facet, holders] : facets) doubt(peers, facet, holders);
  }
}

}  // namespace pledger::sheets
