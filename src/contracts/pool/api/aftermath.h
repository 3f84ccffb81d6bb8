// What the API shows of a request after it has committed: where a payment stands, and whether the
// request has been undone.
#pragma once

#include "contracts/pool/wallet/engine.h"
#include "service/api/context.h"

namespace pledger::service {

// These add `payment` and `undone` to a view, where they apply. Call them on the wallet's loop.
void add_aftermath(const pool::Engine& engine, const RequestState& state, nlohmann::json& view);
void add_aftermath(const pool::Engine& engine, const wallet::HistoryEntry& entry,
                   nlohmann::json& view);

// Rewords the view of a draw that was refused for want of room, if it was made for a payment. The
// ledger has one reason for both the limit and the line. An entry of history is left as it is,
// since it must read the same on a copy that has not heard of the payment.
void explain_refused_draw(const wallet::Wallet& wallet, nlohmann::json& view);

// As Plugin::when_presentable. A repeated stop or resumption that no longer holds fails with
// `undone`.
void when_aftermath_is_known(Context& context, const RequestState& state, bool is_repeat,
                             Callback<Result<>> done);

// Where the payments of a statement stood at its end. It goes by the statement's own entries, so
// the same period always reads the same. Any thread may use it.
class PaymentsAtEnd {
 public:
  explicit PaymentsAtEnd(std::span<const wallet::HistoryEntry> entries);
  // Takes a view from Views::recorded.
  nlohmann::json added_to(nlohmann::json view) const;

 private:
  // By id and amount, since an answer for another amount decides nothing.
  std::map<std::pair<std::string, std::string>, pool::PaymentStatus> answered_;
};

}  // namespace pledger::service
