#include "disclosure/statement_file.h"

#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

namespace pledger::disclosure {
namespace {

auto differs(const std::string& how) {
  return fail("false_statement", "the statement does not match the ledger: " + how);
}

std::vector<absl::string_view> lines_of(const FullStatement& statement) {
  std::vector<absl::string_view> lines;
  for (const std::string& part : statement.entries) {
    for (const absl::string_view line : absl::StrSplit(part, '\n', absl::SkipEmpty())) {
      lines.push_back(absl::StripSuffix(line, ","));
    }
  }
  return lines;
}

// Before release 0.6, an entry that the member had received had no details.
std::string as_in_release_05(absl::string_view line) {
  Json entry = Json::parse(line);
  if (entry.contains("from")) entry.erase("details");
  return entry.dump();
}

// Both were written by `add_entry`, so equal entries have equal text.
Result<Match> compare_entries(const FullStatement& given_statement,
                              const FullStatement& remade_statement) {
  const auto given = lines_of(given_statement);
  const auto remade = lines_of(remade_statement);
  const auto is_old = [](absl::string_view own, absl::string_view whole) {
    return own == as_in_release_05(whole);
  };
  if (given != remade && std::ranges::equal(given, remade, is_old)) return Match::lacks_details;
  for (size_t i = 0; i < remade.size(); ++i) {
    if (i >= given.size() || given[i] != remade[i]) {
      return differs(fmt::format("entry {} should be {}", i + 1, std::string(remade[i])));
    }
  }
  if (given.size() > remade.size())
    return differs(fmt::format("it should end after {} entries", remade.size()));
  return Match::whole;
}

// Moves the objects in `entries`, which are at this depth, out of the tree and into `statement`.
Json parse_moving_entries(std::string_view text, int entry_depth, FullStatement& statement) {
  return document::parse_untrusted(
      text, {"entries", entry_depth, [&](const Json& entry) { statement.add_entry(entry); }});
}

Result<FullStatement> with_head(FullStatement statement, Json head) {
  PLEDGER_TRY(document::check_kind(head, kStatementKind));
  if (head["entries"] != Json::array() || !head["seal"].is_number_unsigned()) {
    return fail("bad_document", "a statement has a list of entries and the number of a seal");
  }
  head.erase("entries");
  statement.head = std::move(head);
  return statement;
}

}  // namespace

void FullStatement::add_entry(const Json& entry) {
  constexpr size_t kPartBytes = 256 << 10;
  if (entry_count++ > 0) entries.back() += ",\n";
  if (take_part && !entries.empty() && entries.back().size() >= kPartBytes) {
    take_part(std::exchange(entries.back(), {}));
  }
  if (entries.empty() || entries.back().size() >= kPartBytes) entries.emplace_back();
  entries.back() += entry.dump(-1, ' ', false, Json::error_handler_t::replace);
}

std::vector<std::string> FullStatement::into_text() && {
  std::string start = head.dump();
  start.back() = ',';
  entries.insert(entries.begin(), start + "\"entries\":[\n");
  entries.emplace_back("\n]}\n");
  return std::move(entries);
}

Result<FullStatement> read_statement(std::string_view text) {
  FullStatement statement;
  Json head = parse_moving_entries(text, 2, statement);
  return with_head(std::move(statement), std::move(head));
}

Result<FullStatement> read_statement_answer(std::string_view text) {
  FullStatement statement;
  Json answer = parse_moving_entries(text, 3, statement);
  if (!answer.is_object() || !answer.contains("later_entries")) {
    return fail("bad_document", "the answer holds no statement");
  }
  const Json& later = answer["later_entries"];
  statement.later_entries =
      later.is_number_unsigned() ? std::optional(later.get<size_t>()) : std::nullopt;
  return with_head(std::move(statement), std::move(answer["statement"]));
}

Result<Match> compare_statements(const FullStatement& given, const FullStatement& remade) {
  Result<Match> match = compare_entries(given, remade);
  for (const char* key : {"ledger", "member", "entries", "closing", "seal", "seal_hash", "time"}) {
    if (key == std::string_view("entries")) {
      PLEDGER_TRY(match);
    } else if (!given.head.contains(key) || given.head[key] != remade.head.at(key)) {
      return differs(fmt::format("\"{}\" should be {}", key, remade.head.at(key).dump()));
    }
  }
  if (given.head.size() != remade.head.size()) return differs("something was added to it");
  return match;
}

}  // namespace pledger::disclosure
