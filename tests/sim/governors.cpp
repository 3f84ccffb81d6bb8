#include "sim/governors.h"

#include "contracts/pool/rules/key_control.h"
#include "contracts/pool/wallet/state_of.h"

namespace pledger::sim {

void Governors::enact_next() {
  if (wanted_ == world_.founding.acts.size()) return;
  if (wanted_++ == enacted_) begin();
}

void Governors::end_any_lock() {
  while (wanted_ > 0 && world_.founding.acts[wanted_ - 1].bars.is_locked) enact_next();
}

// A wallet with a new seed may start before the act that names its key.
void Governors::begin() {
  if (!world_.founding.acts[enacted_].act) return lock_self();
  if (world_.dice.one_in(2)) hand_out_seed();
  submit();
}

// A copy of an act that has committed is out of turn, so either answer means that it is done.
// One that came before the switch of formats is sent again.
void Governors::submit() {
  const ledger::Act& act = world_.founding.acts[enacted_].act.value();
  world_.trace("{}", act.motion.title);
  client_.submit(act, [this](const protocol::Reply& reply) {
    if (reply.receipt.verdict == ledger::Verdict::stale_root) {
      return process_.after(100ms, [this] { submit(); });
    }
    // The act is in the seal after the validator's newest, which its reply may not yet name.
    await_seal(reply.seal + 2, reply.seal);
  });
}

// The lock is proved under the newest seal that the member's wallet has, which may be too old.
void Governors::lock_self() {
  const MemberId member = world_.founding.changes_keys.value();
  const wallet::SealView* head = offices_[member].head();
  if (head == nullptr || head->anchor().format < ledger::kOldestWrittenFormat)
    return process_.after(100ms, [this] { lock_self(); });
  world_.trace("member {} locks itself", member);
  const pool::State::Ptr& state = pool::state_of(*head);
  const auto key = notes::spending_key(world_.founding.seeds[member].front());
  const ledger::Transaction lock = pool::prove(proof::MockProver(proof::CpuCost::zero()), *state,
                                               build_lock(state, key, head->anchor()).value())
                                       .value();
  client_.submit(lock, [this](const protocol::Reply& reply) {
    if (reply.receipt.verdict != ledger::Verdict::committed) {
      return process_.after(100ms, [this] { lock_self(); });
    }
    await_seal(reply.seal + 2, reply.seal);
  });
}

// Banks sign an act only once the one before it is in a seal, and wallets rely on that.
void Governors::await_seal(ledger::SealNumber number, ledger::SealNumber newest) {
  const auto on_reply = [this, number](const protocol::Reply& reply) {
    if (reply.seal < number) {
      return process_.after(100ms, [=, this] { await_seal(number, reply.seal); });
    }
    hand_out_seed();
    if (++enacted_ < wanted_) begin();
  };
  client_.confirm(on_reply, {.wanted_seal = newest + 1});
}

// Each copy of the member's wallet gets the seed that the act in hand leaves it with.
void Governors::hand_out_seed() {
  for (Office& office : offices_) {
    if (office.member() != world_.founding.changes_keys) continue;
    office.change_seed(world_.founding.acts[enacted_].bars.key_number);
  }
}

}  // namespace pledger::sim
