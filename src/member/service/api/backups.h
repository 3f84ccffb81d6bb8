// Makes a wallet's backups: when an administrator asks, and on a schedule to a second place.
#pragma once

#include "service/clerks/restore.h"
#include "service/folder/backup_folder.h"
#include "service/folder/config.h"
#include "wallet/wallet.h"

namespace pledger::service {

// A backup is made on the wallet's own disk, and only then copied to the second place. So a place
// that is slow or hangs holds nothing that clerks need. Used from one loop.
class Backups {
 public:
  struct Status {
    std::optional<uint64_t> newest_ms;  // It holds all that was confirmed before this time.
    std::optional<Error> problem;       // Of the last try.
    bool shares_disk = false;
  };
  struct Setup {
    BackupSchedule schedule;
    Workers* worker = nullptr;  // One thread, which waits on the second place until `stop`.
    std::stop_token stop;       // Cuts a copy short, so that the wallet can end.
    Bytes sealed_seed{};        // As in OpenedSeed.
    // A host keeps the status while the wallet is closed, and says when a backup is due.
    std::function<Status()> kept_by_host{};
  };

  Backups(Loop& loop, wallet::Wallet& wallet, const Restore& restore, Workers& workers,
          const notes::Seed& seed, std::filesystem::path data, Setup setup);

  // Makes one in `folder`, on the wallet's disk, or leaves nothing there.
  void make(const std::filesystem::path& folder, Callback<Result<>> done);

  // False while the wallet should first catch up, and so learn whether its store was put back.
  bool has_waited_enough() const;
  // Makes one in the second place, and tells `done` the new status. One at a time.
  void make_scheduled(Callback<const Status&> done = nullptr);

  const BackupSchedule& schedule() const { return setup_.schedule; }
  Status status() const { return setup_.kept_by_host ? setup_.kept_by_host() : status_; }
  // The age of the newest backup in the scheduled backups' folder.
  std::optional<Duration> age() const;

 private:
  Result<Descent> note_in_store(uint64_t time_ms);
  Result<> check_may_follow(const Result<std::vector<uint64_t>>& times) const;
  void copy_to(const std::filesystem::path& folder, Callback<Result<>> done,
               std::optional<wallet::Departure> departure = {});
  void watch();
  bool is_due() const;
  void update_after(std::function<Result<>(const BackupFolder&)> work);
  void on_failure(Error error);

  Loop& loop_;
  wallet::Wallet& wallet_;
  const Restore& restore_;
  Workers& workers_;
  const notes::Seed& seed_;
  const std::filesystem::path data_;
  const Setup setup_;
  const Instant opened_at_ = loop_.now();
  Status status_;
  Callback<const Status&> done_;
  std::optional<Instant> working_since_;
  Instant retry_at_ = Instant::min();
  Lifetime lifetime_;
};

}  // namespace pledger::service
