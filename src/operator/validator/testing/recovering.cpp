#include "validator/testing/recovering.h"

#include "ledger/sample_recovery.h"
#include "validator/recovery/new_epoch.h"

namespace pledger::validator::testing {

Result<RecoveryAct> draft_at(Machines& machines, ValidatorId drafter, Inquiry inquiry) {
  PLEDGER_CHECK(!machines.is_up(drafter));
  const ledger::Charter& charter = machines.genesis().charter;
  if (!inquiry.ask) {
    inquiry.ask = [&](const ledger::ValidatorIds& witnesses, order::Index sealed) {
      Inquiry::Testimonies all;
      for (const ValidatorId id : witnesses) {
        if (id < machines.size() && machines.is_up(id))
          all[id] = testimony_of(machines.disk(id), id_of(charter), sealed).value();
      }
      return all;
    };
  }
  const proof::MockVerifier verifier(proof::CpuCost{});
  auto act = draft_recovery(machines.disk(drafter), machines.setup_of(drafter), verifier, inquiry);
  if (act) PLEDGER_TRY(check_draft(charter, *act, verifier));
  return act;
}

RecoveryAct enacted(const Machines& machines, RecoveryAct draft) {
  draft.updates.back() = ledger::sample::endorsed(id_of(machines.genesis().charter), draft.link());
  return draft;
}

Result<> install_at(Machines& machines, ValidatorId id, const RecoveryAct& act) {
  PLEDGER_CHECK(!machines.is_up(id));
  const ledger::Charter& charter = machines.genesis().charter;
  PLEDGER_TRY(check_enacted(charter, act, proof::MockVerifier(proof::CpuCost{})));
  return install_act(machines.disk(id), id_of(charter), act);
}

}  // namespace pledger::validator::testing
