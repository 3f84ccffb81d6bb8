// Takes a wallet back to before the seals that a recovery has lost, by its store's undo log. The
// wallet then needs none of the ledger's older history, which takes long to read and may be gone.
#pragma once

#include "wallet/store/undo_log.h"
#include "wallet/sync/follower.h"

namespace pledger::wallet {

class Marks;

class Rollback {
 public:
  // `label` is as for UndoLog.
  Rollback(Loop& loop, Workers& disk, Store& store, std::shared_ptr<Commons> commons,
           std::function<std::optional<UndoLog::Label>()> label);
  Result<> load(const Follower& follower, const ledger::LedgerId& ledger);

  // For FollowerPorts::next_start. It alternates between earlier states of the store and the
  // genesis. The states go further back each time, since the histories may have parted at any seal.
  std::optional<DryStart> next_start(const ledger::Recovery& act);
  // Whether the last start was such a state, and where its history ended.
  bool has_point() const { return point_.has_value(); }
  uint64_t history_end() const { return point_.value().history_end; }
  // Puts back as they were there the chronicle, and the tables that `forget` would change. The
  // follower must have stopped, and no batch be on its way to the disk. `marks` may be null.
  Result<> go(const Follower& follower, Marks* marks, absl::FunctionRef<Result<>()> forget);

 private:
  std::optional<DryStart> find_start_before(ledger::SealNumber last, ledger::Position end);
  Result<std::optional<DryStart>> find_start(ledger::SealNumber last, bool may_step_back);

  Loop& loop_;
  Workers& disk_;
  Store& store_;
  std::shared_ptr<Commons> commons_;
  UndoLog log_;
  ledger::LedgerId ledger_;
  bool needs_waypoint_ = true;
  std::optional<UndoLog::Point> point_;
  ledger::SealNumber further_back_ = 0;
};

}  // namespace pledger::wallet
