#pragma once

#include "service/clerks/clerk.h"
#include "service/desk/approvals.h"
#include "wallet/wallet.h"

namespace pledger::service {

// The only way from a clerk to the wallet, so that no request passes the rule on approvals.
// Requests come with their `ref` normalised. An error means that nothing changed.
class Desk {
 public:
  static constexpr size_t kMaxAwaitingApproval = 250'000;

  // For a conflict, `ticket` is of the request that holds the `ref`.
  using Saved = Callback<wallet::Novelty, const Ticket&>;

  // `on_final` hears of each request that becomes final, at least once.
  Desk(Loop& loop, wallet::Wallet& wallet, std::function<void(const Ticket&)> on_final);

  Result<> load();
  // For each outcome that the wallet learns. A request that has one no longer awaits approval.
  void on_outcome(const wallet::RequestState& state);

  Approvals& approvals() { return approvals_; }

  // `saved` runs once the request is durable.
  Result<> enter(const pool::Request& request, const std::string& clerk, bool try_again,
                 Saved saved);
  // The requests have distinct keys, and give way to single ones. `find` tells what each became.
  Result<> enter_many(std::span<const pool::Request> requests, const std::string& clerk);

  // The approver restates each request, so an approval holds for that content and no other.
  Result<> approve(std::span<const pool::Request> requests, const Clerk& approver);
  // A clerk who may not approve can only withdraw their own.
  Result<> reject(std::span<const pool::Request> requests, const Clerk& clerk);

  Result<std::optional<Ticket>> find(const RequestKey& key) const;

 private:
  // Null unless it awaits approval. Only a wallet that has caught up can tell.
  Result<const Held*> find_waiting(const RequestKey& key) const;
  // The request as it would be held, or none if it may go to the wallet.
  Result<std::optional<Held>> to_hold(const pool::Request& request, const std::string& clerk,
                                      bool try_again) const;
  Result<> check_can_hold(size_t more) const;
  Result<> check_fit(const pool::Request& request) const;
  Result<std::vector<Held>> find_restated(std::span<const pool::Request> requests) const;

  Loop& loop_;
  wallet::Wallet& wallet_;
  Approvals approvals_;
  std::function<void(const Ticket&)> on_final_;
  Lifetime lifetime_;
};

}  // namespace pledger::service
