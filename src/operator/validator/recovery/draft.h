// Drafts a recovery act at one survivor, from its own disk and what the others can show.
#pragma once

#include "validator/recovery/history_count.h"
#include "validator/recovery/recovery_act.h"
#include "validator/recovery/testimony.h"
#include "validator/setup.h"

namespace pledger::validator {

struct Inquiry {
  // Asks these validators with testimony_request, and leaves out those that give no answer.
  std::function<Result<Testimonies>(const ledger::ValidatorSet& set,
                                    const ledger::ValidatorIds& witnesses, order::Index sealed)>
      ask;
  std::function<ShardsRead(const ledger::ValidatorSet& set, const ShardsToRead&)> read_shards;
  std::vector<ledger::Certificate> shown;  // By relays and wallets. They are checked here.

  // The new validators are the drafter and those that answer, but for these three.
  std::vector<std::string> without;    // They are not asked either.
  std::vector<std::string> returning;  // They do not answer, and stay as joiners.
  std::vector<ledger::Joiner> added;
  std::optional<ledger::Epoch> epoch;  // By default the next.
  uint64_t unix_time_ms = 0;           // The drafter's clock.
};

// The validator must be stopped. If its seals after the last certificate have a false proof or are
// not the certified ones, they are set aside. It blocks.
//
// A disk that has not installed the newest act drafts one that takes its place, even if that act
// removes it.
Result<RecoveryAct> draft_recovery(store::FileSystem& disk, const Setup& setup,
                                   const proof::Verifier& verifier, const Inquiry& inquiry);

}  // namespace pledger::validator
