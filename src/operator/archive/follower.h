// Reads the certified seals that follow the archive's end, judges them, and writes them.
#pragma once

#include "archive/contents.h"
#include "archive/judged_ledger.h"
#include "ledger/grounds.h"

namespace pledger::archive {

// It has no thread or clock of its own, and every call blocks.
class Follower {
 public:
  // `disk` is for the ledger's state. All that is passed by reference must outlive it.
  Follower(std::shared_ptr<Contents> contents, store::FileSystem& disk, const Rules& rules,
           const store::Sizes& sizes = {});

  // Takes one step of a few megabytes, and says whether that got anywhere. After an error, call it
  // again: nothing is lost. kUnsoundSeal and chain::kOtherHistory last until a recovery.
  Result<bool> advance(const chain::Sources& sources);

  // Takes any updates of the validators' set that hold, but a recovery only once their source shows
  // a certificate of its epoch. Until then the act may be called off, or give way to one that keeps
  // more, and this archive may be all that can show that it should.
  Result<> learn(std::span<const ledger::SignedUpdate> updates, chain::Source& source);
  // The newest set that it has heard of, taken or not.
  const ledger::SharedSet& heard() const { return heard_; }

  // What the newest seal that it has judged records.
  const ledger::CodedHistory& coded() const { return coded_; }

 private:
  Result<> start_from_end();
  Result<bool> step(const chain::Sources& sources);
  Result<bool> rebuild_state(const chain::Sources& sources);
  Result<> go_back_from_rival(const Error& rivalry);
  Result<> judge(const chain::Run& run);
  Result<> judge_or_take(const ledger::SealFiles& files);
  Result<> write(const chain::Run& run, const chain::Sources& sources);
  Result<> put_segments(const chain::Sources& sources);

  const std::shared_ptr<Contents> contents_;
  ledger::SharedSet heard_ = contents_->validators();
  const Rules rules_;
  JudgedLedger judged_;
  bool is_open_ = false;                     // The judged ledger.
  std::optional<chain::Reader> reader_;      // None while it must start from the archive's end.
  std::optional<chain::Reader> rebuilding_;  // Of archived seals that the judged ledger lacks.
  std::optional<chain::Run> unwritten_;      // Judged already.
  ledger::SealNumber step_back_ = 0;
  std::optional<std::pair<ledger::SealHash, Error>> unsound_;  // The seal that has stopped it.
  ledger::CodedHistory coded_;
  ledger::SegmentHash segments_written_;  // The last of them.
};

}  // namespace pledger::archive
