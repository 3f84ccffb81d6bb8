// Transactions that come late: those that wallets of the first release had in flight, and those of
// a wallet's copy that proved a request and then slept.
#pragma once

#include "sim/relay.h"
#include "wallet/link/client.h"

namespace pledger::sim {

class Stragglers {
 public:
  // They are sent within `span`, and none after the calm begins.
  Stragglers(World& world, Relays& relays, CallCheck& calls, Duration span);
  ~Stragglers() { process_.kill(); }

  bool is_idle() const { return unanswered_ == 0; }

 private:
  void copy_sometimes(const ledger::Statement& committed);
  void send_at_seal(ledger::SealNumber number, const ledger::Transaction& transaction);
  void send_after(Duration delay, const ledger::Transaction& transaction);

  World& world_;
  const CallCheck& calls_;
  Duration span_;
  Process& process_;
  std::unique_ptr<wallet::Transport> transport_;
  wallet::Client client_;
  size_t unanswered_ = 0;
};

}  // namespace pledger::sim
