// A witness's log gets the checks that a follower gives its leader's entries.
#pragma once

#include "ledger/ledger.h"
#include "validator/context.h"
#include "validator/recovery/testimony.h"

namespace pledger::validator {

// No sound validator would have logged one of its entries.
inline constexpr const char* kLogIsFalse = "log_is_false";

struct ChosenLog {
  ValidatorId witness = 0;
  const Testimony& log;       // It passes through the ledger's head.
  const Testimony& drafters;  // Its entries were checked when they came.
  uint64_t unix_time_ms = 0;  // The drafter's clock.

  // Whether the drafter's log is the same from the entry after `sealed` up to this one.
  bool is_drafters_through(order::Index sealed, order::Index index) const;
};

// Of the entries after the ledger's head: their terms, dates, sizes and signatures.
Result<> check_entries(Context& context, const ledger::Ledger& ledger, const ChosenLog& chosen);
// For a body that is unsound. It shows that a false proof was ordered only if enough have signed
// it.
Result<> check_signers(const Context& context, const BodyCopy& copy, ValidatorId witness);

}  // namespace pledger::validator
