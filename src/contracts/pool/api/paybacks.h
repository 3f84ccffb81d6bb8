// The cash that a bank has paid back to a borrower, which lowers the line's `paid_out`. Nobody
// decides on it, and it is read from the history.
#pragma once

#include "contracts/pool/wallet/payments.h"
#include "service/api/context.h"

namespace pledger::service {

struct PaybackQuery {
  bool is_lender = false;  // On the lines that this member lends, or else on those that it has.
  std::optional<notes::MemberId> counterparty;
  wallet::HistoryQuery::Spellings text;            // Empty for any.
  uint64_t before = wallet::HistoryQuery::kNoEnd;  // A sequence of the history.
  size_t limit = 0;
  // Payments between banks that are to count as undecided, whatever they are now.
  std::shared_ptr<const std::map<pool::Place, pool::Payment>> undecided{};
  uint64_t until_ms = UINT64_MAX;  // Corrections from then on do not count.
};

struct PaybackPage {
  std::vector<nlohmann::json> views;  // The newest first.
  std::optional<uint64_t> next_before;
};

// It reads a bounded part of the history, so a page may be short though more follow.
void read_paybacks(Context& context, const PaybackQuery& query, Callback<Result<PaybackPage>> done);

}  // namespace pledger::service
