// A member's whole history up to one seal, as JSON. It is a function of the viewing key and the
// ledger, so whoever has both makes it again and sees any entry that was left out or changed.
#pragma once

#include "disclosure/ledger_reader.h"
#include "disclosure/statement_file.h"
#include "wallet/history/history.h"

namespace pledger::disclosure {

// Serials are not, though a copy that was upgraded after another has that one's in its history.
bool is_in_statements(const wallet::HistoryEntry& entry);

// Fails with `not_a_member` unless the key shows all of a member's history, as of `newest`.
Result<const notes::Member*> member_shown_by(const notes::ViewingKey& key,
                                             const wallet::SealView& newest);

// Up to the newest seal, unless `through` names one. Fails with `not_a_member` or `not_found`.
Result<FullStatement> make_statement(LedgerReader& reader, const notes::ViewingKey& key,
                                     std::optional<ledger::SealNumber> through,
                                     FullStatement::TakePart take_part = {});

// What a wallet has stored of its own member. `read` blocks.
struct OwnHistory {
  wallet::SharedSeal head;
  std::function<Result<std::vector<wallet::HistoryEntry>>(const wallet::HistoryQuery&)> read;
};

// The same statement, from the store. It asks `reader` only for the genesis, and an earlier seal
// that `through` names.
Result<FullStatement> make_own_statement(LedgerReader& reader, const OwnHistory& history,
                                         const notes::ViewingKey& key,
                                         std::optional<ledger::SealNumber> through,
                                         FullStatement::TakePart take_part = {});

}  // namespace pledger::disclosure
