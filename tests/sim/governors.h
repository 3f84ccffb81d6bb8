// The banks' officers, who put the founding's acts through one after another.
#pragma once

#include "sim/relay.h"
#include "wallet/link/client.h"

namespace pledger::sim {

class Governors {
 public:
  Governors(World& world, Relays& relays)
      : world_(world),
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

  void enact_next() {
    if (wanted_ == world_.founding.acts.size()) return;
    if (wanted_++ == enacted_) submit();
  }

 private:
  // A copy of an act that has committed is out of turn, so either answer means that it is done.
  // One that came before the switch of formats is sent again.
  void submit() {
    const ledger::Act& act = world_.founding.acts[enacted_].act;
    world_.trace("{}", act.motion.title);
    client_.submit(act, [this](const protocol::Reply& reply) {
      if (reply.receipt.verdict == ledger::Verdict::stale_root) {
        return process_.after(100ms, [this] { submit(); });
      }
      // The act is in the seal after the validator's newest, which its reply may not yet name.
      await_seal(reply.seal + 2, reply.seal);
    });
  }

  // Banks sign an act only once the one before it is in a seal, and wallets rely on that.
  void await_seal(ledger::SealNumber number, ledger::SealNumber newest) {
    const auto on_reply = [this, number](const protocol::Reply& reply) {
      if (reply.seal < number) {
        return process_.after(100ms, [=, this] { await_seal(number, reply.seal); });
      }
      if (++enacted_ < wanted_) submit();
    };
    client_.confirm(on_reply, {.wanted_seal = newest + 1});
  }

  World& world_;
  Process& process_;
  std::unique_ptr<wallet::Transport> transport_;
  wallet::Client client_;
  size_t wanted_ = 0;
  size_t enacted_ = 0;
};

}  // namespace pledger::sim
