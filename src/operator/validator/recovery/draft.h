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
  // A witness's seals. Without it, none are fetched from witnesses.
  std::function<std::shared_ptr<chain::Source>(const ledger::ValidatorSet& set, ValidatorId)>
      feed_of;
  chain::Sources relays;                   // The archives are those of the Setup.
  std::vector<ledger::Certificate> shown;  // By wallets. They are checked here.
  // How long it waits for archives and relays to get further, before it takes them to have ended.
  Duration time_to_settle{};

  // The new validators are the drafter and those that answer, but for these three.
  std::vector<std::string> without;    // They are not asked either. It may also name archives.
  std::vector<std::string> returning;  // They do not answer, and stay as joiners.
  std::vector<ledger::Joiner> added;
  std::optional<ledger::Epoch> epoch;  // By default the next.
  uint64_t unix_time_ms = 0;           // The drafter's clock.
};

// The validator must be stopped. If its seals after the last certificate have a false proof or are
// not the certified ones, they are set aside. Its disk also gets the longest certified chain that a
// witness, a relay or an archive has. It blocks.
//
// A disk that has not installed the newest act drafts one that takes its place, even if that act
// removes it.
Result<RecoveryAct> draft_recovery(store::FileSystem& disk, const Setup& setup,
                                   const proof::Verifier& verifier, const Inquiry& inquiry);

}  // namespace pledger::validator
