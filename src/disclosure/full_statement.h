// A member's whole history up to one seal, as JSON. It is a function of the viewing key and the
// ledger, so whoever has both makes it again and sees any entry that was left out or changed.
#pragma once

#include "disclosure/ledger_reader.h"
#include "document/files.h"
#include "wallet/history/history.h"

namespace pledger::disclosure {

using document::Json;

inline constexpr size_t kMaxStatementEntries = 2'000'000;

// As a JSON tree, entries would take twenty times the memory of their text. So they are always
// text, and only one at a time is parsed.
struct FullStatement {
  Json head;                         // The document without its entries.
  std::vector<std::string> entries;  // Parts of a list's text, without its brackets.
  size_t entry_count = 0;
  size_t later_entries = 0;  // Those that the ledger holds beyond the statement's seal.

  void add_entry(const Json& entry);
  // The document's text, in parts.
  std::vector<std::string> into_text() &&;
};

// Up to the newest seal, unless `through` names one. Fails with `not_a_member`, `not_found` or
// `too_large`.
Result<FullStatement> make_statement(LedgerReader& reader, const notes::ViewingKey& key,
                                     std::optional<ledger::SealNumber> through);

// What a wallet has stored of its own member. `read` blocks.
struct OwnHistory {
  wallet::SharedSeal head;
  std::function<Result<std::vector<wallet::HistoryEntry>>(const wallet::HistoryQuery&)> read;
};

// The same statement, from the store. It asks `reader` only for the genesis, and an earlier seal
// that `through` names.
Result<FullStatement> make_own_statement(LedgerReader& reader, const OwnHistory& history,
                                         const notes::ViewingKey& key,
                                         std::optional<ledger::SealNumber> through);

// Reads a statement's file, or the API's answer that holds one. Fails with `bad_document`.
Result<FullStatement> read_statement(std::string_view text);
Result<FullStatement> read_statement_answer(std::string_view text);

// Fails with `false_statement`, naming the first difference from the one that was made again.
Result<> compare_statements(const FullStatement& given, const FullStatement& remade);

}  // namespace pledger::disclosure
