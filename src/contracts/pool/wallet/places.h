// The places in the planner's line, which a restart must not change. Transactions from before it
// may still commit, and they left enough only for the requests that stood ahead of theirs.
#pragma once

#include "contracts/pool/wallet/entry_order.h"
#include "contracts/pool/wallet/plan/gate.h"
#include "wallet/requests/record.h"
#include "wallet/store/store.h"

namespace pledger::pool {

class Places {
 public:
  explicit Places(wallet::Store& store) : store_(store) {}
  Result<plan::Gate::Started> load();

  // The place of a request from before the restart.
  plan::Place of(const wallet::RequestRecord& record, Rank rank) const;
  // The outbox sends no transaction before the store's writes so far are on disk.
  void save(const wallet::RequestRecord& record, plan::Place place);
  void save(const plan::Gate::Started& started);
  void on_settled(wallet::Ticket ticket);

 private:
  // Release 0.2 leaves these rows behind and may use a ticket again, so each names its request.
  struct Row {
    wallet::Ticket ticket = 0;
    wallet::Request request;
    plan::Place place;
  };

  wallet::Store& store_;
  std::map<wallet::Ticket, Row> saved_;
};

}  // namespace pledger::pool
