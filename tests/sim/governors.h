// The banks' officers, who put the founding's acts through one after another, and the operators of
// the member whose key they replace.
#pragma once

#include "sim/office.h"
#include "wallet/link/client.h"

namespace pledger::sim {

class Governors {
 public:
  Governors(World& world, Relays& relays, std::deque<Office>& offices)
      : world_(world),
        offices_(offices),
        process_(world.start_process("gov")),
        transport_(relays.connect(process_)),
        client_(process_, *transport_,
                wallet::Client::Validators::of(world.founding.genesis->charter)) {}
  ~Governors() { process_.kill(); }

  bool is_idle() const { return enacted_ == wanted_; }

  // What the acts so far have asked for. The first changes no validator.
  const ledger::ValidatorIds& voters() const {
    return world_.founding.acts[std::max<size_t>(enacted_, 1) - 1].voters;
  }

  void enact_next();
  // Asks for as many more acts as it takes to leave nobody locked.
  void end_any_lock();

 private:
  void begin();
  void submit();
  void lock_self();
  void await_seal(ledger::SealNumber number, ledger::SealNumber newest);
  void hand_out_seed();

  World& world_;
  std::deque<Office>& offices_;
  Process& process_;
  std::unique_ptr<wallet::Transport> transport_;
  wallet::Client client_;
  size_t wanted_ = 0;
  size_t enacted_ = 0;
};

}  // namespace pledger::sim
