// How payments are asked for and shown, in a list or a file.
#pragma once

#include "contracts/pool/api/paybacks.h"
#include "contracts/pool/api/plugin.h"

namespace pledger::service {

inline constexpr size_t kMostPaymentsListed = 1'000;

struct PaymentQuery {
  pool::PaymentFilter filter;
  std::optional<pool::Place> before;
  std::string search;
  size_t limit = 0;
  bool is_csv = false;
};

PaybackQuery paybacks_beside(const PaymentQuery& query);

// Its due date is that of its loan just before `until_ms`.
nlohmann::json payment_json(const Context& context, const pool::Payment& payment,
                            uint64_t until_ms = UINT64_MAX);

// Adds `total` to an export's row that has an amount. A payback's amount is only its principal, and
// the total is all that was wired, as the page shows it.
void add_total(nlohmann::json& row);

// The index of payments and the history are read from the disk.
Result<> once_saved(Context& context, const Call::Ptr& call, std::function<Result<>()> answer);

// The operation of the bank's request that has the last word on a payment.
inline wallet::Operation decider_of(const pool::Payment& payment) {
  return to_wallet(payment.cancelled_ms ? pool::Operation::cancel : pool::Operation::accept);
}

}  // namespace pledger::service
