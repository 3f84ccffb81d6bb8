// A storm's faults overlap and soon end, so a stall in one proves nothing. These come singly, to a
// minority of a cluster that has settled, and last until service and status have been judged.
#pragma once

#include "sim/relay.h"
#include "wallet/link/client.h"

namespace pledger::sim {

class LoneFaults {
 public:
  LoneFaults(World& world, Validators& validators, Relays& relays, const ledger::Footing& anchor);
  ~LoneFaults() { process_.kill(); }

  // One of them, by lot. It is never undone, so it must be the last thing in a seed.
  void try_one();

 private:
  void hang_disks();
  void hang_the_next_leaders_disk();
  void ruin_sectors();
  void impoverish_links();

  ValidatorIds minority();
  void require_service(std::string_view fault);
  void require_true_status(const ValidatorIds& hung);
  void require_status(const ValidatorIds& hung, bool knows_margin);

  World& world_;
  Dice& dice_;
  Validators& validators_;
  const ledger::Footing anchor_;
  const size_t most_victims_;
  Process& process_;
  std::unique_ptr<wallet::Transport> transport_;
  wallet::Client client_;
  size_t answers_ = 0;
};

}  // namespace pledger::sim
