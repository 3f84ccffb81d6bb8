// Works out how much of the ledger's history the validators that a recovery keeps can still give.
// A shard or a seal counts only once it has been read, since files rot and go missing.
#pragma once

#include "store/archive.h"
#include "validator/recovery/testimony.h"

namespace pledger::validator {

// The segments of which each witness should read its shard.
using ShardsToRead = std::map<ValidatorId, std::vector<store::SegmentIndex>>;
// What each found. It leaves out witnesses that cannot be asked, such as those on release 0.6.
using ShardsRead = std::map<ValidatorId, std::vector<SoundShard>>;

// A validator that stays, and says that it has shards.
struct ShardHolder {
  ValidatorId id = 0;
  ledger::SealNumber reached = 0;  // The newest seal that its disk is known to have.
  std::vector<SegmentRun> shards;
};

struct HistoryAtHand {
  store::FileSystem& disk;  // The drafter's.
  const store::Archive& seals;
  ledger::CodedHistory coded;
  size_t most_voters = 0;
  std::vector<ShardHolder> holders;
  size_t returning = 0;  // Validators that cannot be asked, and may each have every shard.
  // The seals after the coded ones and up to this one are on no other disk that stays.
  ledger::SealNumber only_here_through = 0;
  std::function<ShardsRead(const ShardsToRead&)> read_shards;
  // Whether an archive gives the seals from the first to the second.
  std::function<bool(ledger::SealNumber, ledger::SealNumber)> is_archived;
};

// As in Findings.
struct HistoryCount {
  ledger::SealNumber undecodable = 0;
  ledger::SealNumber out_of_reach = 0;
  OnlyWhole only_whole;
};

// It blocks. Of each segment it has only as many shards read as decoding takes, and spreads that
// work over the holders, which read at the same time.
HistoryCount count_history(const HistoryAtHand& history);

}  // namespace pledger::validator
