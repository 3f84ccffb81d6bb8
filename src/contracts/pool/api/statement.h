#pragma once

#include "contracts/pool/wallet/codes.h"
#include "contracts/pool/wallet/payments.h"
#include "service/api/context.h"

namespace pledger::service {

// Unix times. `from_ms` is included and `until_ms` is not.
struct Period {
  uint64_t from_ms = 0;
  uint64_t until_ms = 0;
};

// The end of a period for which none was given.
inline constexpr uint64_t kOpenEnd = wallet::HistoryQuery::kNoEnd;

// Takes what committed in a period, on any one thread at a time. `opening` plus every entry's
// change is `closing`.
class StatementWriter {
 public:
  virtual ~StatementWriter() = default;
  virtual void begin(const pool::Balances& opening) = 0;
  // `payment` is where the entry's payment stood at the period's end, so it always reads the same.
  virtual void add(const wallet::HistoryEntry& entry,
                   std::optional<pool::PaymentStatus> payment) = 0;
  virtual void finish(const pool::Balances& closing) = 0;
};

// Gives the writer a closed period a page at a time, as fast as the caller takes what it writes.
// An error becomes the reply, or breaks it off.
void send_statement(Context& context, const Call::Ptr& call, Period period,
                    std::shared_ptr<StatementWriter> writer, Slots::Slot slot);

// A key reads nothing after the act that replaces it, so its statement would lack later entries.
Result<> check_key_is_present(const Context& context);
// Fails with `too_soon`. The period ends where Context::close_period says.
Result<> check_has_begun(Period closed);

// The balances just before a time.
void read_balances_at(wallet::Wallet& wallet, uint64_t time_ms,
                      Callback<Result<pool::Balances>> done);

}  // namespace pledger::service
