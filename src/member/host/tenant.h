// A member's wallet with its clerks' API, as it runs in the host.
#pragma once

#include "host/account.h"
#include "host/premises.h"
#include "host/ration.h"

namespace pledger::host {

// The cause itself names the host's files, and is for its operator.
inline const Error kStoreDoesNotOpen{
    "storage", "the host cannot open this wallet's store; tell the host's operator"};

using MakePlugins = std::function<service::Plugins(const Account::Ptr&)>;

class Tenant final : public Guest {
 public:
  // How the host opens and closes one.
  static Member member_for(Premises& premises, const Account::Ptr& account,
                           const MakePlugins& make_plugins);
  // As Host::visit. An error is fit for the member's clerks to see.
  static void visit(Premises& premises, const Account& account, Callback<Result<Tenant*>> visit);

  Tenant(Premises& premises, Account::Ptr account, Loop& loop);
  ~Tenant() override;

  service::Service& service() { return *service_; }
  // Keeps it open for as long as the result lives. Any thread may drop that.
  std::shared_ptr<void> hold() const { return holders_; }

  bool take_first_call() { return !std::exchange(has_had_call_, true); }

  wallet::Wallet& wallet() override { return service_->wallet(); }
  bool is_in_use() const override;

 private:
  Result<> open(service::Plugins plugins, wallet::Ports ports);
  Error as_problem(const Error& fault) const;
  void report_now_and_then();
  void report();

  Premises& premises_;
  const Account::Ptr account_;
  Loop& loop_;
  Ration hashing_{premises_.hashing, 1};
  Ration sheets_{premises_.sheets, 1};
  ContainedWorkers contained_hashing_{loop_, hashing_};
  ContainedWorkers contained_sheets_{loop_, sheets_};
  const std::shared_ptr<void> holders_ = std::make_shared<bool>();
  std::unique_ptr<wallet::Replication> replication_;  // In a group.
  std::shared_ptr<const wallet::Storage> lent_;       // Likewise.
  std::unique_ptr<service::Service> service_;
  Account::Meter reported_;
  Timer report_;
  bool has_had_call_ = false;
  std::optional<bool> has_flag_of_restore_;  // Unknown until its first report.
};

}  // namespace pledger::host
