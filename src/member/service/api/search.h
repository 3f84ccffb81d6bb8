// What a search asks for, in the history or among the requests that have no outcome yet.
#pragma once

#include "service/api/context.h"

namespace pledger::service {

inline constexpr size_t kMaxSearchBytes = 256;

// Without the differences of case, width and dashes that a search ignores.
std::string as_searched(const std::string& text);

// The ways in which the wallet may hold a part of a reference or a name that was typed as `typed`.
// The text is read as an entered reference is. Blank text gives the empty spelling, which is in
// all.
wallet::HistoryQuery::Spellings spellings_of(const std::string& typed,
                                             const notes::Registry& registry);

struct Search {
  wallet::HistoryQuery::Spellings text;  // Empty if the search has none.
  std::optional<std::string> clerk;
  std::optional<notes::MemberId> member;
  std::optional<wallet::Operation> operation;
  uint64_t from_time_ms = 0;
  uint64_t until_time_ms = wallet::HistoryQuery::kNoEnd;
  wallet::SharedSeal head;  // Has the members' names.

  // Reads `search`, `clerk`, `counterparty`, `operation`, `from` and `until`, and checks `query`:
  // read its other values first.
  static Result<Search> read(const Context& context, Input& query);

  // The store matches only parts of a row's text, so pass the entries that it gives to `names`.
  wallet::HistoryQuery to_query() const;
  bool names(const wallet::HistoryEntry& entry) const;

  bool finds(const RequestState& state) const;
};

}  // namespace pledger::service
