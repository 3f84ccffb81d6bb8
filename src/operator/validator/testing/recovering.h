// The steps of a recovery, on machines in memory whose governors are the sample's.
#pragma once

#include "validator/recovery/draft.h"
#include "validator/testing/machines.h"

namespace pledger::validator::testing {

// The drafter must be down. Unless `inquiry` says how to ask, it reads the disks of those that are
// up, and unless it has a time, any date passes. The act has passed check_draft.
Result<RecoveryAct> draft_at(Machines& machines, ValidatorId drafter, Inquiry inquiry = {});

RecoveryAct enacted(const Machines& machines, RecoveryAct draft);

// The validator must be down. It hears those in `witnesses`, whether they are up or not.
Result<> install_at(Machines& machines, ValidatorId id, const RecoveryAct& act,
                    const ledger::ValidatorIds& witnesses = {}, bool accepts_loss = false);

}  // namespace pledger::validator::testing
