#pragma once

#include "ledger/old_disks.h"
#include "order/core.h"
#include "validator/setup.h"

namespace pledger::validator {

struct HistoryStatus {
  ledger::SealNumber coded_through = 0;
  ledger::SealNumber whole_from = 1;  // The oldest seal that is whole on this disk.
  bool holds_all_shards = false;      // Until it does, its disk counts as lost.
  size_t shards_missing = 0;          // As far as it has looked.
  size_t segments_gone = 0;           // Their shards are too few to rebuild, and do not count.
  bool coding = false;                // It has shards to make, or whole seals to drop.
  // Counting only validators that hold all their shards. None while nothing is coded.
  std::optional<order::NodeId> may_fail;
};

struct Status {
  order::NodeId id = 0;
  order::Status order;
  order::NodeIds no_link_to;  // Voters, whether they are down or only out of its reach.
  order::NodeIds region;      // The voters near it, itself too.
  HistoryStatus history;
  bool serving = false;  // It takes transactions, unless it is busy.
  bool ready = false;    // It is serving, holds all its shards, and its disk has room and keeps up.
  bool catching_up = false;
  bool lacks_vouchers = false;  // Too few voters have a snapshot for it to take one.
  bool has_disk_space = true;
  uint64_t disk_free_bytes = 0;
  bool checks_syncs = true;    // See store::FileSystem.
  int64_t clock_error_ms = 0;  // See ClockCheck.
  ledger::SealNumber seal = 0;
  ledger::SealHash seal_hash;
  ledger::SealNumber certified = 0;
  bool has_bad_proof = false;  // In a seal, so it signs no more.
  bool has_diverged = false;   // A certificate contradicts its seals, so it has halted.
  bool has_forked = false;     // It holds two certificates that contradict each other.
  ledger::Position position = 0;
  ledger::SharedSet validators;
  std::optional<std::string> change;  // What a change of the validators waits for, if there is one.
  std::vector<std::string> format_awaits;  // The voters that a new format waits for, if it leads.
  std::optional<std::string> problem;      // The error that keeps it from working, if one does.
  std::optional<std::string> needs_recovery;  // Why nothing commits, if that is the cure.
  ledger::OldDisks old_disks;
  size_t growth_limit = 0;

  bool trusted() const { return order.standing == order::Standing::trusted; }
  // How many more validators may fail, or lose their disks, with commits and history safe.
  order::NodeId may_fail() const {
    return std::min(order.may_fail, history.may_fail.value_or(order.may_fail));
  }
};

// The body of /v1/status.
std::string to_json(const Status& status, const Setup& setup, const ledger::LedgerId& ledger);

}  // namespace pledger::validator
