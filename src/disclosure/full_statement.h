// A member's whole history up to one seal, as JSON. It is a function of the viewing key and the
// ledger, so whoever has both makes it again and sees any entry that was left out or changed.
#pragma once

#include "consortium/json.h"
#include "disclosure/ledger_reader.h"

namespace pledger::disclosure {

using consortium::Json;

struct FullStatement {
  Json document;
  size_t later_entries = 0;  // Those that the ledger holds beyond the statement's seal.
};

// Up to the newest seal, unless `through` names one. Fails with `not_a_member` or `not_found`.
Result<FullStatement> make_statement(LedgerReader& reader, const notes::ViewingKey& key,
                                     std::optional<ledger::SealNumber> through);

// The seal that a statement says it runs to.
Result<ledger::SealNumber> seal_of_statement(const Json& document);

// Fails with `false_statement`, naming the first difference from the one that was made again.
Result<> compare_statements(const Json& given, const Json& remade);

}  // namespace pledger::disclosure
