#include "contracts/pool/wallet/stop_gate.h"

#include "contracts/pool/wallet/codes.h"

namespace pledger::pool {

void StopGate::on_drafted(const wallet::Draft& draft) {
  for (const DraftId replaced : draft.replaces) on_gone(replaced);
  for (const auto& [record, outcome] : draft.items) {
    const Operation operation = from_wallet(record->request().operation);
    if (outcome != wallet::Outcome::committed) continue;
    if (operation != Operation::stop && operation != Operation::accept) continue;
    Passing& passing = drafts_[draft.id];
    passing.line = record->request().to.value();
    (operation == Operation::stop ? passing.stops : passing.accepts) = true;
  }
}

bool StopGate::set_stage(DraftId draft, Stage stage) {
  const auto found = drafts_.find(draft);
  return found != drafts_.end() && std::exchange(found->second.stage, stage) != stage;
}

bool StopGate::must_wait(DraftId draft) const {
  const auto found = drafts_.find(draft);
  if (found == drafts_.end()) return false;
  return std::ranges::any_of(drafts_, [&, &own = found->second](const auto& each) {
    const auto& [id, other] = each;
    const bool clashes = (own.stops && other.accepts) || (own.accepts && other.stops);
    return clashes && other.line == own.line &&
           (other.stage == Stage::sent || (id < draft && other.stage == Stage::coming));
  });
}

}  // namespace pledger::pool
