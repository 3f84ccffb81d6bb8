#pragma once

#include <map>
#include <set>

#include "store/nullifier_transfer.h"
#include "validator/context.h"
#include "validator/timing.h"

namespace pledger::validator {

// Copies a snapshot's nullifiers from one peer, on the replay thread, beside this disk's.
class SpentFetch {
 public:
  // `on_progress` runs after each portion has been taken, or has failed.
  SpentFetch(Context& context, ValidatorId peer, const ledger::Checkpoint& checkpoint,
             Callback<const Result<>&> on_progress);

  void receive(ValidatorId from, SpentCopy copy);
  // Some seals have come, so the portions may be queued behind them on this link.
  void hearing() { heard_at_ = context_.now(); }
  bool has_all() const { return taken_ == portions_; }
  // These two are for when it has all. The first draws a salt and adds up the set, for SpentCheck.
  void add_up(Callback<Result<SpentSum>> done);
  // Makes it the set in use.
  void finish(Bytes state, Callback<Result<>> done);

 private:
  using Import = std::optional<store::NullifierImport>;

  void ask();
  void take_arrived();

  Context& context_;
  const ValidatorId peer_;
  const ledger::SealNumber seal_;
  const ledger::Position end_;
  const ledger::SpentHash expected_;
  const uint32_t portions_;
  Callback<const Result<>&> on_progress_;
  std::shared_ptr<Import> import_ = std::make_shared<Import>();
  std::set<uint32_t> asked_;
  Instant heard_at_;  // Or when it last asked again, or began to wait.
  Duration patience_;
  std::map<uint32_t, Bytes> arrived_;
  uint32_t next_to_ask_ = 0;
  uint32_t next_to_take_ = 0;
  uint32_t taken_ = 0;
  size_t portion_bytes_;  // Of the largest that came.
  Instant paced_until_;
  Alarm alarm_;
  Lifetime lifetime_;
};

}  // namespace pledger::validator
