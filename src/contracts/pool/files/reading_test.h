// What the tests of reading spreadsheets share.
#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <unicode/unistr.h>

#include <set>

#include "contracts/pool/files/sheet.h"

namespace pledger::sheets {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

inline const std::string kHeadings = "reference,operation,amount\n";
inline const ReadOptions kAllDraws{.operation = "draw"};

inline std::string encoded(const std::string& utf8, const char* encoding) {
  const auto wide = icu::UnicodeString::fromUTF8(utf8);
  std::string bytes(utf8.size() * 4, '\0');
  bytes.resize(wide.extract(0, wide.length(), bytes.data(), bytes.size(), encoding));
  return bytes;
}

// As a clerk gets it who confirms that its unused columns may be ignored, if no more is in doubt.
// So the tests of other doubts show that those are raised by themselves.
inline tl::expected<Sheet, ReadError> sheet_of(const std::string& file, ReadOptions options = {},
                                               const std::optional<Members>& members = {}) {
  auto sheet = read_sheet(as_bytes(file), options, members);
  const auto is_routine = [](const Question& question) {
    return question.text.starts_with("The wallet does not read column") ||
           question.text.starts_with("Every request is taken to be");
  };
  if (sheet || sheet.error().questions.list.empty() ||
      !std::ranges::all_of(sheet.error().questions.list, is_routine)) {
    return sheet;
  }
  options.confirmation.code = sheet.error().questions.code;
  return read_sheet(as_bytes(file), options, members);
}

// Each row as "draw REF 1.00", or the failure's message.
inline std::vector<std::string> read(const std::string& file, const ReadOptions& options = {},
                                     const std::optional<Members>& members = {}) {
  const auto sheet = sheet_of(file, options, members);
  if (!sheet) return {sheet.error().error.message};
  std::vector<std::string> rows;
  for (const auto& [number, request] : sheet->rows) {
    rows.push_back(fmt::format("{} {} {}", to_string(request.operation), request.ref,
                               to_string(request.amount)));
  }
  return rows;
}

inline ReadError failure(const std::string& file, const ReadOptions& options = {},
                         const std::optional<Members>& members = {}) {
  const auto sheet = sheet_of(file, options, members);
  return sheet ? ReadError{{"accepted", ""}} : sheet.error();
}

inline std::string code_of(const std::string& file, const ReadOptions& options = {}) {
  return failure(file, options).error.code;
}

// The file's questions as one text, or nothing.
inline std::string asked(const std::string& file, const ReadOptions& options = {}) {
  std::string text;
  const ReadError error = failure(file, options);
  for (const Question& question : error.questions.list) text += question.text + "\n";
  return text;
}

// The options of a clerk who takes each proposal, and gives the other questions the first of these
// answers that they allow.
inline ReadOptions answering(const std::vector<std::string>& answers, const std::string& file,
                             ReadOptions options = {}, const std::optional<Members>& members = {}) {
  const auto sheet = read_sheet(as_bytes(file), options, members);
  const Questions questions = sheet ? Questions() : sheet.error().questions;
  options.confirmation.code = questions.code;
  for (size_t number = 1; number <= questions.list.size(); ++number) {
    const Question& question = questions.list[number - 1];
    const auto answer = std::ranges::find_first_of(answers, question.choices);
    if (!question.proposal.empty() || answer == answers.end()) continue;
    options.confirmation.answers[number] = *answer;
  }
  return options;
}

// What a wallet reads with, once its clerk has confirmed and entered the file.
inline ReadOptions after(const std::vector<std::string>& answers, const std::string& file,
                         const ReadOptions& options = {}) {
  return {
      .profiles = {read_sheet(as_bytes(file), answering(answers, file, options)).value().profile}};
}

// The questions that a clerk who only takes the proposals does not get past.
inline std::string insisted_on(const std::string& file, const ReadOptions& options = {}) {
  return asked(file, answering({}, file, options));
}

// These two are for a file that is sound, and whose clerk says so if asked.
inline std::vector<std::string> read_if_vouched(const std::string& file,
                                                const ReadOptions& options = {}) {
  return read(file, answering({kEnter, "dollars"}, file, options));
}
inline std::string code_if_vouched(const std::string& file, const ReadOptions& options = {}) {
  return code_of(file, answering({kEnter, "dollars"}, file, options));
}

inline std::vector<std::string> read_skipping(const std::string& file,
                                              const ReadOptions& options = {}) {
  return read(file, answering({kSkip}, file, options));
}

// The rows that are not taken for requests unasked: bad ones, doubtful ones and totals.
inline std::set<uint32_t> held_back(const std::string& file, const ReadOptions& options = {}) {
  std::set<uint32_t> rows;
  const auto sheet = sheet_of(file, options);
  if (sheet) {
    for (const auto& [reason, skipped] : sheet->skipped)
      rows.insert(skipped.begin(), skipped.end());
    return rows;
  }
  for (const BadRow& row : sheet.error().bad_rows) rows.insert(row.number);
  for (const Question& each : sheet.error().questions.list)
    rows.insert(each.rows.begin(), each.rows.end());
  return rows;
}

inline const std::string kAsks = "needs_confirmation";

inline auto is_bad(uint32_t row, const std::string& why) {
  return ::testing::FieldsAre(row, HasSubstr(why), ::testing::_, ::testing::_);
}

}  // namespace pledger::sheets
