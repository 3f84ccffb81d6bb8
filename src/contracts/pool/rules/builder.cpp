#include "contracts/pool/rules/builder.h"

#include "contracts/pool/rules/earlier/disguises.h"
#include "contracts/pool/rules/earlier/greeting.h"
#include "contracts/pool/rules/relation.h"
#include "crypto/random.h"

namespace pledger::pool {
namespace {

ledger::Salt fresh_salt(const State& state, const notes::SpendingKey& key, MemberId sender,
                        const Plan& plan) {
  auto salt = crypto::random<ledger::Salt>();
  SaltStart start;
  std::copy_n(salt.bytes.begin(), start.size(), start.begin());
  std::ranges::copy(with_greeting(start, state, notes::viewing_key(key), sender, plan.decisions),
                    salt.bytes.begin());
  return salt;
}

}  // namespace

Result<Unproved> build(const State::Ptr& state, const notes::SpendingKey& key, const Plan& plan,
                       std::optional<ledger::Salt> salt) {
  const notes::Registry& registry = state->registry();
  const Result<notes::Membership> sender = registry.membership(key);
  PLEDGER_TRY(sender);

  auto witness = std::make_shared<RequestWitness>();
  witness->state = state;
  witness->key = key;
  witness->sender = *sender;
  witness->plan = plan;
  if (!has_numbered_keys(plan.anchor.format)) {
    auto disguised = with_disguised(plan.decisions, std::exchange(witness->plan.keys, {}));
    PLEDGER_TRY(disguised);
    witness->plan.decisions = std::move(*disguised);
  }
  for (const auto& [request, outcome] : witness->plan.decisions) {
    PLEDGER_TRY(check_request(registry, sender->member.id, request));
    if (request.to) witness->counterparty = registry.membership(*request.to);
  }
  witness->salt = salt ? *salt : fresh_salt(*state, key, sender->member.id, plan);

  Result<notes::Framed> framed = witness->assemble();
  PLEDGER_TRY(framed);
  Effects effects{.notes = std::move(framed->kept)};
  effects.listens = plan.listens && plan.anchor.format >= ledger::Format::v4 &&
                    std::ranges::any_of(plan.decisions, is_addressed) &&
                    witness->counterparty->member.role == notes::Role::bank;
  effects.take(plan.anchor.format, witness->plan.decisions, witness->plan.keys);
  for (const notes::Input& input : plan.inputs) effects.spent.push_back(input.id());
  return Unproved{std::move(framed->statement), std::move(witness), std::move(effects)};
}

Result<ledger::Transaction> prove(const proof::Prover& prover, const State& state,
                                  const Unproved& built) {
  return prover.prove(state.scope().ledger, built.statement, *built.witness)
      .map([&](const ledger::Proof& proof) { return ledger::Transaction{built.statement, proof}; });
}

}  // namespace pledger::pool
