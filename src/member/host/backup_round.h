// Keeps the backup folder up to date. A member whose clerks have changed nothing costs nothing,
// since all else comes back from the ledger.
#pragma once

#include "host/roster.h"

namespace pledger::host {

// Runs on the reading loop from `start` until the premises stop.
class BackupRound {
 public:
  struct Status {
    Duration lag{};  // How long ago the oldest change that no backup has was noticed.
    bool is_failing = false;
  };

  BackupRound(Premises& premises, const Roster& roster) : premises_(premises), roster_(roster) {}

  void start();
  Status status();  // Thread-safe.

 private:
  struct Due {
    Account::Ptr account;
    Instant noticed_at;
    Instant next_try;
    bool has_failed = false;
  };

  void look();
  void copy_own_files();
  void back_up_mail();
  void begin_some();
  void back_up(const Account::Ptr& account, Callback<Result<>> done);

  Premises& premises_;
  const Roster& roster_;
  Loop& loop_ = premises_.reading;
  const service::BackupSchedule& schedule_ = premises_.config.common.backups;
  std::map<Seat, Due> due_;
  std::deque<Seat> queue_;
  size_t under_way_ = 0;
  bool is_copying_own_files_ = false;
  Instant own_files_copied_at_ = loop_.now();
  std::optional<Error> own_problem_ = Error();  // Members wait for the first copy.
  Instant next_mail_backup_;
  bool has_mail_failed_ = false;
};

}  // namespace pledger::host
