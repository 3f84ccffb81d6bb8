// The rows of the security log, in the wallet's store. So a group replicates them, and backups
// have them. journal/security-log.md has the reasons.
#pragma once

#include "service/security/event.h"
#include "wallet/store/store.h"

namespace pledger::service {

// Used from the wallet's loop.
class EventLog {
 public:
  // The newest so many of each kind are kept. Changes are kept for ever.
  static constexpr uint64_t kKeptFailures = 20'000;
  static constexpr uint64_t kKeptActivities = 100'000;

  struct Line {
    // It rises from line to line, and follows the clock. So a reader that goes on from an id finds
    // the new lines of a store that was put back, which a count would number as old ones.
    uint64_t id = 0;
    uint64_t unix_time_ms = 0;
    uint64_t count = 1;  // How many such events it stands for.
    SecurityEvent event;
  };

  EventLog(const Loop& loop, wallet::Store& store) : loop_(loop), store_(store) {}
  Result<> load();

  void add(SecurityEvent event, uint64_t count = 1);
  // What adds a change to the storage of a wallet that is not running.
  static Result<wallet::WriteBatch> batch_for(wallet::Storage& storage, SecurityEvent change,
                                              uint64_t unix_time_ms);

  // The oldest first. It fails for an id so high that new lines would fall below it.
  Result<std::vector<Line>> list(uint64_t after_id, size_t most) const;

 private:
  struct Head {
    uint64_t last_id = 0;
    uint64_t failures = 0;  // Ever written.
    uint64_t activities = 0;

    uint64_t next_id(uint64_t unix_time_ms) const;
  };

  static Result<Head> head_in(const std::optional<Bytes>& row);
  void take_place(EventKind kind, uint64_t place, uint64_t id);

  const Loop& loop_;
  wallet::Store& store_;
  Head head_;
};

}  // namespace pledger::service
