// What FakeNetwork serves to light wallets, worked out from whole seals in the plainest way.
#pragma once

#include <map>

#include "ledger/summary.h"
#include "protocol/fetch.h"

namespace pledger::wallet {

// Make a new one after a recovery.
class LightServer {
 public:
  explicit LightServer(const std::vector<ledger::Seal>& seals) : seals_(seals) {}

  ledger::Summary summary(ledger::SealNumber first, ledger::SealNumber last);
  protocol::Fetched fetch(const protocol::Fetch& call, ledger::Position served_from);

 private:
  void take_new_seals();
  ledger::TreeHash node(const ledger::NodeId& id);

  const std::vector<ledger::Seal>& seals_;
  size_t seals_taken_ = 0;
  std::map<ledger::SealNumber, ledger::Summary> summaries_;
  std::map<ledger::Position, ledger::WholeRow> rows_;
  std::map<ledger::NodeId, ledger::TreeHash> nodes_;
};

}  // namespace pledger::wallet
