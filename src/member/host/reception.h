// Takes calls to members' wallets, and keeps one member or a stranger from harming the others.
#pragma once

#include "host/tenant.h"

namespace pledger::host {

// Thread-safe.
class Reception {
 public:
  // `router` has the routes that every wallet has.
  Reception(Premises& premises, const service::Router& router)
      : premises_(premises), router_(router) {}

  // May refuse a call of which only the header has come. It counts those that it does not.
  Result<> screen(Account& account, const net::HttpRequest& head);
  void handle(const Account::Ptr& account, net::HttpRequest request,
              std::unique_ptr<service::Channel> channel);

 private:
  using HeldSlots = std::pair<service::Slots::Slot, service::Slots::Slot>;

  // On the wallet's loop.
  void pass_on(const Account::Ptr& account, Tenant& tenant, HeldSlots slots,
               net::HttpRequest request, std::unique_ptr<service::Channel> channel);
  Instant now() const { return premises_.reading.now(); }
  Result<> check_may_wake(const Account& account, const net::HttpRequest& head);
  void on_woken_in_vain(const std::string& client);

  Premises& premises_;
  const service::Router& router_;

  // A closed wallet cannot say who its clerks are, so strangers could keep opening wallets.
  std::mutex mutex_;
  Allowances vain_wakes_{100, std::chrono::seconds(10)};
  relay::Allowance unscreened_mib_{64, std::chrono::seconds(10)};
};

}  // namespace pledger::host
