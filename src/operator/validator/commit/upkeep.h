#pragma once

#include <deque>

#include "store/certificate_store.h"
#include "validator/commit/ordering.h"

namespace pledger::validator {

// The work that follows sealing. One thread syncs each seal, saves certificates and then lets the
// log go. Another, on which no signature waits, saves checkpoints and watches the free space.
class Upkeep {
 public:
  struct Events {
    Callback<ledger::SealNumber> synced;
    Callback<Error> fault;
  };

  Upkeep(Context& context, std::shared_ptr<store::StoredLedger> stored,
         std::shared_ptr<store::CertificateStore> certificates, Ordering& ordering, Events events);

  void progressed(const Progress& progress);
  void certified(const ledger::SealVote& seal);
  void tick() { work(); }
  uint64_t disk_free_bytes() const { return free_bytes_.value_or(0); }
  bool has_disk_space() const;
  // Since when seals have waited with no sync ending. None is signed meanwhile.
  std::optional<Instant> unsynced_since() const { return unsynced_since_; }

 private:
  struct LoggedSeal {
    ledger::SealNumber number = 0;
    order::Point point;
    std::shared_ptr<const order::Roll> roll;
  };

  void work();
  template <class Job, class Done>
  void run(Workers& thread, bool& is_busy, Job job, Done done);
  void sync_seals();
  bool is_certificate_due() const;
  void save_certificates();
  size_t seals_to_drop() const;
  void drop_log();
  bool maintenance_is_due() const;
  void maintain();
  void measure_disk();
  void pause_after(const Error& error);

  Context& context_;
  std::shared_ptr<store::StoredLedger> stored_;
  std::shared_ptr<store::CertificateStore> certificates_;
  Ordering& ordering_;
  Events events_;
  std::deque<LoggedSeal> seals_in_log_;
  size_t durable_ = 0;  // Of those.
  ledger::SealVote certified_;
  ledger::SealVote saved_;
  ledger::SealNumber absorbed_ = 0;  // The newest seal that was fetched, and so was certified.
  bool syncing_ = false;
  bool working_ = false;
  std::optional<uint64_t> free_bytes_;
  std::optional<Instant> unsynced_since_;
  Instant paused_until_;
  Instant measure_at_;
  Instant save_at_;
  Instant merge_at_;
  Lifetime lifetime_;
};

}  // namespace pledger::validator
