#pragma once

#include <deque>

#include "validator/commit/ordering.h"

namespace pledger::validator {

// The work that follows sealing, on the archive thread: writes seals, makes them durable and
// then lets the log go, saves checkpoints, and watches the free space.
class Upkeep {
 public:
  Upkeep(Context& context, std::shared_ptr<store::StoredLedger> stored, Ordering& ordering,
         Callback<Error> on_fault)
      : context_(context),
        stored_(std::move(stored)),
        ordering_(ordering),
        on_fault_(std::move(on_fault)) {}

  void progressed(const Progress& progress);
  void tick() { work(); }
  uint64_t disk_free_bytes() const { return free_bytes_.value_or(0); }
  bool has_disk_space() const;

 private:
  struct LoggedSeal {
    order::Point point;
    std::shared_ptr<const order::Roll> roll;
  };

  void work();
  template <class Job, class Done>
  void run(Job job, Done done);
  void sync_seals();
  void write_seals();
  bool maintenance_is_due() const;
  void maintain();
  void measure_disk();
  void pause_after(const Error& error);

  Context& context_;
  std::shared_ptr<store::StoredLedger> stored_;
  Ordering& ordering_;
  Callback<Error> on_fault_;
  std::deque<LoggedSeal> seals_in_log_;
  bool core_awaits_seals_ = false;
  bool working_ = false;
  std::optional<uint64_t> free_bytes_;
  Instant paused_until_;
  Instant measure_at_;
  Instant merge_at_;
  Lifetime lifetime_;
};

}  // namespace pledger::validator
