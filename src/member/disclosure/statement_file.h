// A full statement as text: writing it, reading it, and comparing two.
#pragma once

#include "document/files.h"

namespace pledger::disclosure {

using document::Json;

inline constexpr const char* kStatementKind = "statement";

// As a JSON tree, entries would take twenty times the memory of their text. So they are always
// text, and only one at a time is parsed.
struct FullStatement {
  Json head;                         // The document without its entries.
  std::vector<std::string> entries;  // Parts of a list's text, without its brackets.
  size_t entry_count = 0;
  // Those that the ledger holds beyond the statement's seal. None if it was not read to its end.
  std::optional<size_t> later_entries = 0;

  // If set, it takes each part of `entries` once that is complete, so only the last one stays.
  using TakePart = std::function<void(std::string)>;
  TakePart take_part;

  void add_entry(const Json& entry);
  // The document's text, in parts.
  std::vector<std::string> into_text() &&;
};

// Reads a statement's file, or the API's answer that holds one. Fails with `bad_document`.
Result<FullStatement> read_statement(std::string_view text);
Result<FullStatement> read_statement_answer(std::string_view text);

// A true statement from before release 0.6 lacks the details of all that its member received.
enum class Match : uint8_t { whole, lacks_details };
// Fails with `false_statement`, naming the first difference from the one that was made again.
Result<Match> compare_statements(const FullStatement& given, const FullStatement& remade);

}  // namespace pledger::disclosure
