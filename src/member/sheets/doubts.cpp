#include "sheets/doubts.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "base/check.h"
#include "crypto/hash.h"

namespace pledger::sheets {
namespace {

constexpr size_t kMaxQuestions = 100;
constexpr std::string_view kAboutIgnoring =
    " If this column never keeps a row out, one ignore-column answers for all its values, in later "
    "files too.";

uint64_t short_hash(std::string_view domain, const auto&... values) {
  const Bytes hash = encode(crypto::hash<Digest<struct TopicTag>>(domain, values...));
  return decode<uint64_t>(ByteView(hash).first(sizeof(uint64_t))).value();
}

auto too_many(const Doubt& one) {
  return fail("columns_unclear",
              fmt::format("over {} things in the file cannot be accounted for, so delete the rows "
                          "and columns that are not needed. One is this. {}",
                          kMaxQuestions, one.fact));
}

Topic topic_of_reply(const Confirmation& confirmation) {
  return topic_of("reply", confirmation.code, fmt::format("{}", confirmation.answers));
}

// A reply may come again with the call that saved it. Any other must not lose to a profile.
Result<> check_is_heeded(const Confirmation& confirmation, const Profile& saved) {
  if (confirmation.code.empty() || saved.headings.empty() ||
      saved.answers.contains(topic_of_reply(confirmation))) {
    return {};
  }
  return fail("reading_changed",
              "another upload has answered these questions meanwhile, perhaps not as you do, so "
              "nothing is entered now: preview the file again without your confirmation");
}

}  // namespace

Topic topic_of(std::string_view kind, std::string_view column, std::string_view text) {
  return Topic{
      short_hash("pledger.sheets.topic", as_bytes(kind), as_bytes(column), as_bytes(text))};
}

std::string scope_of_ignoring(const Verb* verb) {
  return verb != nullptr && !verb->is_routine ? verb->name : "";
}

Doubt doubt_of_value(const Layout& layout, size_t column, std::string_view shown,
                     std::vector<std::string> choices) {
  Doubt doubt{.fact = fmt::format("Column {} has {}", layout.name_of(column), shown),
              .question = "Are such rows requests to enter, or are they to be skipped?",
              .choices = std::move(choices)};
  if (doubt.choices.back() != kIgnore) return doubt;
  if (doubt.choices.size() == 1) doubt.question = "Too many differ to ask about each.";
  doubt.question += kAboutIgnoring;
  doubt.column = topic_of("column", layout.key_of(column));
  return doubt;
}

void keep_to_its_value(Doubt& doubt) {
  if (!std::exchange(doubt.column, std::nullopt)) return;
  doubt.question.resize(doubt.question.size() - kAboutIgnoring.size());
  doubt.question +=
      " This column may give a currency or a unit, so even ignore-column answers only for this "
      "value.";
}

Topic Doubts::of_this_file(Topic topic) const {
  if (!hash_of_file_) hash_of_file_ = short_hash("pledger.sheets.file", file_);
  return Topic{short_hash("pledger.sheets.topic_of_file", topic, *hash_of_file_)};
}

bool Doubts::is_sent_again(const Confirmation& reply, const Profile& saved) const {
  return !reply.code.empty() && saved.answers.contains(of_this_file(topic_of_reply(reply)));
}

// Most are about columns that prove to hold names, and never become questions.
Result<> Doubts::check_room() const {
  if (doubts_.size() > 100 * kMaxQuestions) return too_many(doubts_.back().doubt);
  return {};
}

void Doubts::answer_from(const Answers& answers) {
  for (Entry& entry : doubts_) {
    const auto saved = answers.find(entry.topic);
    if (saved != answers.end() && std::ranges::count(entry.doubt.choices, saved->second) > 0) {
      entry.answer = saved->second;
    } else if (entry.doubt.column && answers.contains(*entry.doubt.column)) {
      entry.answer = kIgnore;
    } else if (entry.doubt.is_presumed ||
               (entry.doubt.takes_any_saved_answer && saved != answers.end())) {
      entry.answer = entry.doubt.choices.at(0);
    }
  }
}

const Doubts::Entry* Doubts::reason_to_skip(const Line& line) const {
  for (const DoubtId id : line.doubts) {
    if (doubts_[size_t(id)].answer == kSkip) return &doubts_[size_t(id)];
  }
  return nullptr;
}

std::map<size_t, std::vector<uint32_t>> Doubts::still_open(const std::vector<Line>& lines) const {
  std::map<size_t, std::vector<uint32_t>> open;
  for (size_t index = 0; index < doubts_.size(); ++index) {
    if (doubts_[index].doubt.is_of_file && doubts_[index].answer.empty()) open[index];
  }
  for (const Line& line : lines) {
    if (reason_to_skip(line) != nullptr) continue;
    for (const DoubtId id : line.doubts) {
      if (doubts_[size_t(id)].answer.empty()) open[size_t(id)].push_back(line.number);
    }
  }
  const auto is_aside = [&](const auto& each) { return doubts_[each.first].doubt.is_aside; };
  if (std::ranges::all_of(open, is_aside)) open.clear();
  return open;
}

Result<> Doubts::take(const Confirmation& confirmation, std::span<const size_t> asked,
                      Answers& answers) const {
  for (const auto& [number, answer] : confirmation.answers) {
    if (number == 0 || number > asked.size()) {
      return fail("needs_confirmation", fmt::format("there is no question {}", number));
    }
    const Entry& entry = doubts_[asked[number - 1]];
    if (std::ranges::count(entry.doubt.choices, answer) == 0) {
      return fail("needs_confirmation", fmt::format("the answer to question {} is {}", number,
                                                    fmt::join(entry.doubt.choices, " or ")));
    }
    answers[answer == kIgnore ? entry.doubt.column.value_or(entry.topic) : entry.topic] = answer;
  }
  for (size_t number = 1; number <= asked.size(); ++number) {
    const Entry& entry = doubts_[asked[number - 1]];
    if (confirmation.answers.contains(number) || entry.doubt.proposal.empty()) continue;
    answers[entry.topic] = entry.doubt.proposal;
  }
  return {};
}

void Doubts::save_what_follows(const std::vector<Line>& lines, Answers& answers) {
  for (const Entry& entry : doubts_) {
    if (entry.answer.empty()) continue;
    if (entry.doubt.asks_for_unit) answers.erase(entry.topic);
    if (entry.doubt.is_presumed) answers[entry.topic] = entry.answer;
    for (const Topic topic : entry.other_topics) answers[topic] = entry.answer;
  }
  answers.merge(remembered_);
  for (const auto& [topic, row] : of_entered_rows_) {
    const auto line = std::ranges::lower_bound(lines, row, {}, &Line::number);
    const bool is_entered = line != lines.end() && line->number == row && line->flaw.empty() &&
                            reason_to_skip(*line) == nullptr;
    if (is_entered) answers.try_emplace(topic, kEnter);
  }
}

Result<> Doubts::settle(const std::vector<Line>& lines, const Confirmation& confirmation,
                        Profile& profile, Questions& open) {
  profile.is_inherited = false;
  for (const Topic topic : forgotten_) profile.answers.erase(topic);
  answer_from(profile.answers);
  Questions questions;
  std::vector<size_t> asked;
  std::vector<uint64_t> shown;
  std::map<size_t, std::vector<uint32_t>> rows_of = still_open(lines);
  asked.reserve(rows_of.size());
  for (const auto& [index, rows] : rows_of) asked.push_back(index);
  if (asked.size() > kMaxQuestions) return too_many(doubts_[asked[kMaxQuestions]].doubt);
  std::ranges::stable_partition(asked, [&](size_t index) { return !doubts_[index].doubt.is_last; });
  for (const size_t index : asked) {
    const Doubt& doubt = doubts_[index].doubt;
    shown.push_back(short_hash("pledger.sheets.question", doubts_[index].topic, doubt.proposal));
    questions.list.push_back({doubt.fact + ". " + doubt.question, std::move(rows_of[index]),
                              doubt.choices, doubt.proposal});
  }
  if (asked.empty()) return check_is_heeded(confirmation, profile);
  questions.code = fmt::format("{:08x}", uint32_t(short_hash("pledger.sheets.questions", shown)));
  questions.is_only_of_unit = std::ranges::all_of(asked, [&](size_t index) {
    return doubts_[index].doubt.asks_for_unit || doubts_[index].doubt.is_aside;
  });
  open = std::move(questions);
  if (confirmation.code != open.code) {
    return fail("needs_confirmation",
                confirmation.code.empty()
                    ? "the wallet cannot account for all of this file, so nothing is entered "
                      "until you confirm how to read it"
                    : "the confirmation is for other questions than this file raises");
  }
  PLEDGER_TRY(take(confirmation, asked, profile.answers));
  answer_from(profile.answers);
  std::vector<uint32_t> numbers;
  for (const auto& [index, rows] : still_open(lines)) {
    numbers.push_back(std::ranges::find(asked, index) - asked.begin() + 1);
    PLEDGER_CHECK(numbers.back() <= asked.size());  // An answer never raises another question.
  }
  if (!numbers.empty()) {
    return fail("needs_confirmation", "these questions still need answers: " + list_rows(numbers));
  }
  remember(topic_of_reply(confirmation));
  remember(of_this_file(topic_of_reply(confirmation)));
  save_what_follows(lines, profile.answers);
  open = {};
  return {};
}

void Doubts::apply(std::vector<Line>& lines, Skipped& skipped) const {
  for (Line& line : lines) {
    if (const Entry* reason = reason_to_skip(line)) {
      skipped[reason->doubt.fact].push_back(line.number);
      continue;
    }
    for (const DoubtId id : line.doubts) {
      // An aside that was not asked has no answer, and changes nothing.
      const std::string& answer = doubts_[size_t(id)].answer;
      if (!answer.empty() && doubts_[size_t(id)].doubt.gives_operation) line.operation = answer;
    }
  }
  std::erase_if(lines, [&](const Line& line) { return reason_to_skip(line) != nullptr; });
}

}  // namespace pledger::sheets
