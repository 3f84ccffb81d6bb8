// The wallet's marks are transactions of the pool, since those are the ones that everybody sends.
#include "contracts/list.h"
#include "contracts/pool/rules/relation.h"
#include "contracts/pool/wallet/state_of.h"
#include "wallet/marks.h"

namespace pledger::pool {
namespace {

Result<wallet::Built> build_blank(const wallet::SealView& head, const notes::SpendingKey& key,
                                  const ledger::Salt& salt, const ledger::Salt& dummy_seed,
                                  const wallet::HintTurn& turn) {
  const Result<notes::Membership> sender = head.registry().membership(key);
  PLEDGER_TRY(sender);
  auto witness = std::make_shared<RequestWitness>();
  witness->state = state_of(head);
  witness->key = key;
  witness->sender = *sender;
  witness->salt = salt;
  witness->dummy_seed = dummy_seed;
  witness->plan.anchor = head.anchor();
  witness->plan.counters = turn.counters;
  return witness->assemble().map(
      [&](notes::Framed&& framed) { return wallet::Built{std::move(framed.statement), witness}; });
}

class MarksPlugin final : public service::Plugin {
 public:
  std::unique_ptr<wallet::Contract> make_contract() override {
    return std::make_unique<wallet::Marks>(contract(), build_blank);
  }
};

}  // namespace

std::unique_ptr<service::Plugin> make_marks_plugin() { return std::make_unique<MarksPlugin>(); }

}  // namespace pledger::pool
