// The rules on who may approve or reject what, in front of the wallet's desk.
#pragma once

#include "service/approvals/status.h"
#include "service/clerks/audit_trail.h"
#include "service/clerks/staff.h"
#include "wallet/wallet.h"

namespace pledger::service {

// A request as a clerk who decides on it names it. A pair is given as its second half.
struct Restated {
  wallet::Request request;
  bool is_pair = false;
};

// The only way from a clerk to the wallet, so that no request passes the rule on approvals.
// Requests come with their `ref` normalised. An error means that nothing changed.
class Approvals {
 public:
  // The time of entry for a clerk's request, if it is not simply the clock's.
  using Dater = std::function<std::optional<uint64_t>(wallet::Operation, const std::string& clerk)>;

  Approvals(Loop& loop, wallet::Wallet& wallet, const Staff& staff, const AuditTrail& trail,
            Dater dater)
      : loop_(loop), wallet_(wallet), staff_(staff), trail_(trail), dater_(std::move(dater)) {}

  Result<> load();

  // The amount above which a second clerk must approve.
  const std::optional<notes::Amount>& threshold() const { return threshold_; }
  // Requests that already wait go on waiting.
  void set_threshold(std::optional<notes::Amount> threshold);

  bool is_needed_for(const wallet::Request& request) const;

  // A plugin that enters requests itself sets these. Both are asked of what a clerk enters anew.
  struct Claims {
    using Check = std::function<Result<>(const wallet::Request&)>;
    Check check_not_reserved = [](const auto&) { return Result<>(); };
    // Fails with `lookalike` if it may repeat one of the plugin's, under whatever reference.
    Check check_unlike = [](const auto&) { return Result<>(); };
  } claims;

  // Removes the amount from the storage of a wallet that is not running.
  static Result<> remove_threshold(wallet::Storage& storage);

  // `done` gets the request once it is final or held, or else as it stands after `patience`.
  Result<> enter(const wallet::Request& request, const std::string& clerk, bool try_again,
                 Duration patience, Callback<const wallet::Answer&> done, bool is_pair = false);
  // Enters new requests that are parts of one sum. All of them need approval if that sum would.
  // They may have reserved references.
  Result<> enter_parts_of(notes::Amount whole, std::span<const wallet::Request> parts,
                          const std::string& clerk);
  // For requests that must not be entered in part. `try_again` has an element for each.
  Result<> check_room_for(std::span<const wallet::Request> requests, const std::string& clerk,
                          const std::vector<bool>& try_again) const;
  // Rows of a file, in order. One that needs approval already goes on needing it. `find` tells what
  // each became.
  Result<> enter_many(std::vector<wallet::Order> orders, wallet::FileId file);
  // Those of its rows that are entered from now on are withdrawn in the administrator's name.
  void withdraw_rest_of(wallet::FileId file, const std::string& administrator);

  // The approver restates each request, so an approval holds for that content and no other. A pair
  // must be named as one, or else by both its halves.
  Result<> approve(std::span<const Restated> requests, const Clerk& approver);
  // A clerk's own requests are withdrawn. Only an approver may reject the others. Either half of
  // a pair ends both.
  Result<> reject(std::span<const Restated> requests, const Clerk& clerk);
  // Takes only the clerk's own, so that an approver who means to withdraw never rejects.
  Result<> withdraw(std::span<const Restated> requests, const Clerk& clerk);

  Result<std::optional<RequestState>> find(const RequestName& name) const {
    return wallet_.find(name.first, name.second);
  }

 private:
  // Requests as the wallet spells them, by whether the deciding clerk entered them.
  struct Held {
    std::vector<wallet::Request> own;
    std::vector<wallet::Request> others;
    // Whether any is its own, or may be the same person's: a removed namesake's, or one under a
    // former name.
    bool may_be_own = false;
  };

  wallet::Order order_for(const wallet::Request& request, const std::string& clerk,
                          bool try_again) const;
  void apply_rules(wallet::Order& order) const;
  Result<> enter_withdrawn(std::vector<wallet::Order> orders, wallet::FileId file,
                           const std::string& administrator);
  // Fails unless all await approval.
  Result<Held> find_held(std::span<const Restated> restated, const Clerk& clerk) const;
  // `held` has the request that each of `restated` names.
  Result<> check_covers_exactly(std::span<const Restated> restated,
                                std::span<const wallet::Request> held) const;

  Loop& loop_;
  wallet::Wallet& wallet_;
  const Staff& staff_;
  const AuditTrail& trail_;
  Dater dater_;
  std::optional<notes::Amount> threshold_;
  Lifetime lifetime_;
};

inline bool needs_approval(notes::Amount amount, const std::optional<notes::Amount>& threshold) {
  return threshold && amount > *threshold;
}

}  // namespace pledger::service
