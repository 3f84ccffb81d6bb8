#include "consortium/api/lock.h"

#include "consortium/api/public_view.h"
#include "contracts/pool/rules/key_control.h"

namespace pledger::service {
namespace {

Result<> try_to_lock(Context& context, const Call::Ptr& call);

// The lock spends no note, so a light wallet need not wait for its mail, which may never end.
bool goes_by_the_tip(const Context& context) {
  const wallet::Follower& follower = context.wallet.follower();
  return context.wallet.ready() && context.health.is_ledger_reachable() &&
         follower.head() != follower.tip();
}

// The position is one validator's word, so it is not awaited for long.
void look_again(Context& context, const Call::Ptr& call, ledger::Position end, int looks = 30) {
  constexpr std::chrono::milliseconds kBetweenLooks{100};
  if (looks > 0 && goes_by_the_tip(context) && context.wallet.follower().tip()->header.end < end) {
    return context.loop.after(kBetweenLooks, context.lifetime.guard([&context, call, end, looks] {
      look_again(context, call, end, looks - 1);
    }));
  }
  if (const Result<> going = try_to_lock(context, call); !going) call->send_error(going.error());
}

// Another change to the members can make the lock fail, so the ledger is read again either way.
void submit_lock(Context& context, const Call::Ptr& call, const ledger::Transaction& lock,
                 Slots::Slot slot) {
  context.wallet.client().submit(
      lock, context.lifetime.guard([&context, call, slot](const protocol::Reply& reply) {
        if (reply.answer == protocol::Answer::invalid) {
          return call->send_error({"internal", "a validator found the lock invalid"});
        }
        const bool has_committed = reply.receipt.verdict == ledger::Verdict::committed;
        look_again(context, call, reply.receipt.position + (has_committed ? 1 : 0));
      }),
      {}, wallet::Client::First::any);
}

// The wallet must know of the lock after a crash, to list it if a recovery loses it. A disk that
// fails must not keep the answer back, though.
void answer_once_saved(Context& context, const Call::Ptr& call, const std::string& member) {
  constexpr std::chrono::seconds kPatienceForDisk{2};
  const auto answer = [call = std::make_shared<Call::Ptr>(call), member] {
    if (*call) std::exchange(*call, nullptr)->reply({{"locked", member}});
  };
  context.wallet.store().when_durable(context.lifetime.guard(answer));
  context.loop.after(kPatienceForDisk, context.lifetime.guard(answer));
}

Result<> try_to_lock(Context& context, const Call::Ptr& call) {
  const auto slot = context.ledger_slots.take();
  PLEDGER_TRY(slot);
  auto on_proved =
      context.lifetime.guard([&context, call, slot](const Result<ledger::Transaction>& lock) {
        lock ? submit_lock(context, call, *lock, *slot) : call->send_error(lock.error());
      });
  const auto prove = [&context, call, on_proved]() -> Result<> {
    const wallet::SealView& tip = *context.wallet.follower().tip();
    const notes::SpendingKey key = notes::spending_key(context.setup.seed);
    // The registry still finds a member by a key that has been replaced.
    const bool is_unknown =
        tip.registry().find(notes::address_of(notes::viewing_key(key))) == nullptr;
    if (is_unknown && context.wallet.follower().self() != nullptr) {
      return fail("not_a_member",
                  "the ledger lacks the act that gave this member this wallet's key, so only the "
                  "old seed can lock it. Start the old seed's wallet, or restore one from that "
                  "seed, and run this command there. Then propose the new key there again");
    }
    const Result<notes::Membership> self = tip.registry().membership(key);
    PLEDGER_TRY(self);
    if (self->member.locked) {
      answer_once_saved(context, call, self->member.name);
      return {};
    }
    return build_lock(pool::state_of(tip), key, tip.anchor()).map([&](pool::Unproved&& built) {
      context.proving.prove(tip.ledger, {built.statement, built.witness}, on_proved);
    });
  };
  if (goes_by_the_tip(context)) return prove();
  return with_fresh_seal(context, call, [prove](const wallet::SealView&) { return prove(); });
}

}  // namespace

// A leaked seed cannot wait for a second clerk, or for the disk.
Result<> lock_self(Context& context, const Call::Ptr& call) {
  PLEDGER_TRY(try_to_lock(context, call));
  if (context.wallet.follower().check_key()) {
    context.audit_trail.add(call->event(EventType::key_locked), "asked to lock the party");
    context.wallet.store().when_durable([] {});
  }
  return {};
}

}  // namespace pledger::service
