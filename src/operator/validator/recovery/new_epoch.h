// Bringing a validator's disk into the epoch of a recovery. All of it blocks.
//
// The log is set aside for an empty one, which starts after the epoch's first two seals. The ledger
// gets there from the act: at once if it has the act's certified seal, and otherwise when it is
// opened again after fetching that seal. A validator without the act fetches them once certified.
#pragma once

#include "validator/recovery/stale_act.h"
#include "validator/setup.h"

namespace pledger::validator {

// The operator's step, for an act that has passed check_enacted. Like `init`, it declares that the
// disk has forgotten nothing of this epoch. It may be repeated, and must be after a failure.
// `known` and `others` are as in stale_act.h. Until the act has taken effect, it is refused if it
// is stale. Afterwards, a certified seal whose loss the banks were not told needs `accepts_loss`.
//
// A disk that ends before the act's certified seal may hold such a seal unawares, and then halts
// when it fetches the next. A second call with `accepts_loss` sets all of that disk's seals aside.
Result<> install_act(store::FileSystem& disk, ValidatorId self, const ledger::ValidatorSet& known,
                     const RecoveryAct& act, Testimonies others, bool accepts_loss);

// The epoch that its log is of.
Result<ledger::Epoch> epoch_of_disk(store::FileSystem& disk);

// The act that was installed, unless the disk has a certificate of its epoch or cannot be read.
std::optional<RecoveryAct> unsettled_act(store::FileSystem& disk);

// Before the disk is opened. Gives a set of the epoch that the disk is in. A blank
// disk that holds nothing which a recovery may have left out enters the epoch of `known`.
Result<ledger::SharedSet> enter_epoch(store::FileSystem& disk, const ledger::Charter& charter,
                                      const ledger::SharedSet& known);

// How many voters' disks the act says can vouch, while the ledger has yet to reach the act's epoch.
Result<std::optional<size_t>> survivors_for(store::FileSystem& disk, ledger::SealNumber head);

// Findings::only_whole of the disk's act.
Result<OnlyWhole> only_whole_for(store::FileSystem& disk);

// Judges the tail of the disk's act and makes the epoch's first seals, if the ledger is at them.
Result<> carry_out_act(store::FileSystem& disk, const ledger::Charter& charter,
                       store::StoredLedger& stored);

}  // namespace pledger::validator
