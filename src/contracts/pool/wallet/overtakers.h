// The requests that went ahead of an earlier one, while that was kept back.
//
// A restart forgets the transactions in flight, which may still commit, and judges requests in
// order of entry. The earlier request could then take the money that the later one is spending, and
// the notes of a reserve would cover both. So the wallet saves which requests overtook.
//
// Those have had their turn on a line. So it also lists, with no lead, the earlier claims of their
// lanes that had theirs. These would otherwise stand behind them after a restart.
#pragma once

#include <absl/container/btree_set.h>

#include "contracts/pool/wallet/entry_order.h"
#include "wallet/requests/record.h"
#include "wallet/store/store.h"

namespace pledger::pool {

class Overtakers {
 public:
  explicit Overtakers(wallet::Store& store) : store_(store) {}
  Result<> load();

  // The request awaits, or has awaited, its turn on a line or, in a file, an approval.
  void on_kept_back(Rank rank) { kept_back_.insert(rank); }
  std::optional<Rank> oldest_kept_back() const;
  // A transaction that commits the request is about to be proved. The outbox sends none before the
  // store's writes so far are on disk.
  void on_drafted(const wallet::RequestRecord& record, plan::Lead lead);
  // It has had its turn, and is not listed, but a later claim of its lane on that line is.
  void on_followed(const wallet::RequestRecord& record);
  // It waits for its turn again, so a request that yielded to it could wait for ever. Only a
  // transaction from before a restart can still commit it.
  void on_recalled(wallet::Ticket ticket) { erase(ticket); }
  void on_settled(wallet::Ticket ticket, Rank rank);

  bool is_listed(const wallet::RequestRecord& record) const;
  plan::Lead lead_of(const wallet::RequestRecord& record) const;

 private:
  // Release 0.2 leaves these rows behind and may use a ticket again, so each names its request.
  struct Row {
    wallet::Ticket ticket = 0;
    wallet::Request request;
  };

  void save(const wallet::RequestRecord& record, plan::Lead lead);
  void erase(wallet::Ticket ticket);

  wallet::Store& store_;
  absl::btree_set<Rank> kept_back_;
  std::map<wallet::Ticket, std::pair<wallet::Request, plan::Lead>> saved_;
};

}  // namespace pledger::pool
