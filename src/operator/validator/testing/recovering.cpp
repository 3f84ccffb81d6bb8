#include "validator/testing/recovering.h"

#include "chain/disk_source.h"
#include "ledger/sample_recovery.h"
#include "validator/recovery/new_epoch.h"

namespace pledger::validator::testing {

Result<RecoveryAct> draft_at(Machines& machines, ValidatorId drafter, Inquiry inquiry) {
  PLEDGER_CHECK(!machines.is_up(drafter));
  const ledger::Charter& charter = machines.genesis().charter;
  if (!inquiry.ask) {
    inquiry.ask = [&](const auto&, const ledger::ValidatorIds& witnesses, order::Index sealed) {
      Testimonies all;
      for (const ValidatorId id : witnesses) {
        if (id < machines.size() && machines.is_up(id))
          all[id] = testimony_of(machines.disk(id), id_of(charter), sealed).value();
      }
      return all;
    };
  }
  if (!inquiry.read_shards) {
    inquiry.read_shards = [&](const auto&, const ShardsToRead& wanted) {
      ShardsRead found;
      for (const auto& [id, segments] : wanted)
        found[id] = sound_shards_of(machines.disk(id), id, segments);
      return found;
    };
  }
  if (!inquiry.feed_of) {
    inquiry.feed_of = [&](const ledger::ValidatorSet& set, ValidatorId id) {
      return chain::open_disk(set.ever()[id].info.name, machines.disk(id)).value();
    };
  }
  if (inquiry.unix_time_ms == 0) inquiry.unix_time_ms = INT64_MAX;
  const proof::MockVerifier verifier(proof::CpuCost{});
  auto act = draft_recovery(machines.disk(drafter), machines.setup_of(drafter), verifier, inquiry);
  if (act) PLEDGER_TRY(check_draft(charter, *act, verifier));
  return act;
}

RecoveryAct enacted(const Machines& machines, RecoveryAct draft) {
  const ledger::LedgerId ledger = id_of(machines.genesis().charter);
  const std::vector<uint32_t> banks{0, 1};
  draft.updates.back() = ledger::sample::endorsed(ledger, draft.link(), banks);
  draft.signatures.clear();
  for (const uint32_t bank : banks)
    draft.signatures.push_back(ledger::sample::governor(bank).sign(draft.hash(ledger)));
  return draft;
}

Result<> install_at(Machines& machines, ValidatorId id, const RecoveryAct& act,
                    const ledger::ValidatorIds& witnesses, bool accepts_loss) {
  PLEDGER_CHECK(!machines.is_up(id));
  auto known =
      check_enacted(machines.genesis().charter, act, proof::MockVerifier(proof::CpuCost{}));
  PLEDGER_TRY(known);
  Testimonies others;
  for (const ValidatorId witness : witnesses) {
    if (witness == id) continue;
    others[witness] = testimony_of(machines.disk(witness), (*known)->ledger(), UINT64_MAX).value();
  }
  return install_act(machines.disk(id), id, **known, act, std::move(others), accepts_loss);
}

}  // namespace pledger::validator::testing
