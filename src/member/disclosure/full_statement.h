// A member's whole history up to one seal, as JSON. It is a function of the viewing key and the
// ledger, so whoever has both makes it again and sees any entry that was left out or changed.
#pragma once

#include "disclosure/reading.h"
#include "disclosure/statement_file.h"
#include "disclosure/viewer.h"

namespace pledger::disclosure {

// Fails with `not_a_member` unless the key shows all of a member's history, as of `newest`.
Result<const notes::Member*> member_shown_by(const notes::ViewingKey& key,
                                             const wallet::SealView& newest);

struct Period {
  std::optional<ledger::SealNumber> through;  // Or else up to the newest seal.
  bool counts_later_entries = true;           // That takes a reading to the newest.
};

// It reads the ledger from where its last reading with this key ended. Fails with `not_a_member`,
// `not_found` or kStillReading.
Result<FullStatement> make_statement(const Inquiry& inquiry, const notes::ViewingKey& key,
                                     const Period& period, FullStatement::TakePart take_part = {});

// The same statement of the wallet's own member, from its history. It asks the ledger only for the
// genesis, and an earlier seal that `through` names.
Result<FullStatement> make_own_statement(const Inquiry& inquiry, const ReadHistory& history,
                                         std::optional<ledger::SealNumber> through,
                                         FullStatement::TakePart take_part = {});

}  // namespace pledger::disclosure
