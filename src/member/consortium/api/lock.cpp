#include "consortium/api/lock.h"

#include "consortium/api/public_view.h"
#include "contracts/pool/rules/key_control.h"

namespace pledger::service {
namespace {

Result<> try_to_lock(Context& context, const Call::Ptr& call);

// Another change to the members can make the lock fail, so the ledger is read again either way.
void submit_lock(Context& context, const Call::Ptr& call, const ledger::Transaction& lock,
                 Slots::Slot slot) {
  context.wallet.client().submit(
      lock, context.lifetime.guard([&context, call, slot](const protocol::Reply& reply) {
        const Result<> going = reply.answer == protocol::Answer::invalid
                                   ? fail("internal", "a validator found the lock invalid")
                                   : try_to_lock(context, call);
        if (!going) call->send_error(going.error());
      }));
}

Result<> try_to_lock(Context& context, const Call::Ptr& call) {
  const auto slot = context.ledger_slots.take();
  PLEDGER_TRY(slot);
  auto on_proved =
      context.lifetime.guard([&context, call, slot](const Result<ledger::Transaction>& lock) {
        lock ? submit_lock(context, call, *lock, *slot) : call->send_error(lock.error());
      });
  return with_fresh_seal(
      context, call, [&context, call, on_proved](const wallet::SealView& head) -> Result<> {
        const notes::SpendingKey key = notes::spending_key(context.setup.seed);
        const Result<notes::Membership> self = head.registry().membership(key);
        PLEDGER_TRY(self);
        if (self->member.locked) {
          call->reply({{"locked", self->member.name}});
          return {};
        }
        return build_lock(pool::state_of(head), key, head.anchor())
            .map([&](pool::Unproved&& built) {
              context.proving.prove(head.ledger, {built.statement, built.witness}, on_proved);
            });
      });
}

}  // namespace

// A leaked seed cannot wait for a second clerk, or for the disk.
Result<> lock_self(Context& context, const Call::Ptr& call) {
  PLEDGER_TRY(try_to_lock(context, call));
  if (context.wallet.follower().check_key()) {
    context.audit_trail.add(call->clerk.name, "asked to lock the party");
    context.wallet.store().when_durable([] {});
  }
  return {};
}

}  // namespace pledger::service
