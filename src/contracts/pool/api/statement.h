#pragma once

#include "contracts/pool/wallet/codes.h"
#include "wallet/wallet.h"

namespace pledger::service {

// Unix times. `from_ms` is included and `until_ms` is not.
struct Period {
  uint64_t from_ms = 0;
  uint64_t until_ms = 0;
};

// The end of a period for which none was given.
inline constexpr uint64_t kOpenEnd = wallet::HistoryQuery::kNoEnd;

// What committed in a period. `opening` plus every entry's change is `closing`.
struct Statement {
  Period period;
  pool::Balances opening;
  std::vector<wallet::HistoryEntry> entries;
  pool::Balances closing;
  bool is_complete = false;  // Otherwise it stops before the end that was asked for.
};

inline constexpr size_t kMaxStatementEntries = 2'000'000;

// Fails with `too_large` beyond kMaxStatementEntries.
void read_statement(wallet::Wallet& wallet, Period period, Callback<Result<Statement>> done);

// The balances just before a time.
void read_balances_at(wallet::Wallet& wallet, uint64_t time_ms,
                      Callback<Result<pool::Balances>> done);

}  // namespace pledger::service
