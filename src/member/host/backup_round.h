// Keeps the backup folder up to date, by comparing what is in it with what should be. A member
// whose clerks have changed nothing is not woken, since all else comes back from the ledger.
#pragma once

#include <future>

#include "host/backup_place.h"
#include "host/invitations.h"
#include "host/roster.h"

namespace pledger::host {

// Runs on the reading loop from `start` until the premises stop.
class BackupRound {
 public:
  struct Status {
    Duration lag{};  // The folder has been seen to have all that is older than this.
    bool is_failing = false;
  };

  BackupRound(Premises& premises, Roster& roster, Invitations& invitations)
      : premises_(premises), roster_(roster), invitations_(invitations) {}

  // Waits a moment for the folder's news, so that a start seldom refuses anybody.
  void start();
  void stop();  // Before the premises do.

  // The rest are thread-safe.
  Status status();
  // The host's disk may be an old image, with members that were removed and links that were revoked
  // since. This fails until the folder, or the witnesses of the host's own files, have ruled that
  // out.
  Result<> check_knows_endings() const;
  // The operator's word does too.
  void trust_own_disk();
  // Blocks for a few seconds at most. Returns whether the folder has every removal and revocation.
  bool record_endings();

 private:
  struct Watch {
    Account::Ptr account;
    Instant level_at;  // The folder had all of the member then.
    Instant next_look{};
    Instant retry_at{};
    BackupPlace::Sighting seen{};
    Instant trusted_until{};  // Then that backup is read again, though its file looks the same.
    bool is_under_way = false;
    bool has_failed = false;
  };

  BackupPlace place() const;
  // Runs `work` off the loop, where it may hang.
  template <class Work, class Done>
  void in_place(Work work, Done done);

  void end_rehearsal();  // Thread-safe.
  void notice_end_of_rehearsal();
  void go_round();
  void update_own_files();
  void look_at_own_files(int more_looks);
  Result<> take_in(const BackupPlace::News& news);  // Blocks.
  void on_own_files(const Result<BackupPlace::Found>& found);
  void note_has_backups();
  void back_up_mail();
  void begin_some();
  void look_for(Watch& watch);
  void compare(Watch& watch, Instant began);
  void back_up(const Account::Ptr& account, bool is_place_behind, Callback<Result<>> done);
  void end(const Account::Ptr& account, const Result<>& result, std::optional<Instant> level_at);
  // When its changes should be backed up. The end of time if it has none.
  Instant due_at(Account& account) const;

  Premises& premises_;
  Roster& roster_;
  Invitations& invitations_;
  Loop& loop_ = premises_.reading;
  const service::BackupSchedule& schedule_ = premises_.config.common.backups;
  Instant last_round_at_ = loop_.now();
  std::map<Seat, Watch> watches_;
  std::set<std::pair<Instant, Seat>> queue_;
  size_t under_way_ = 0;
  std::optional<Instant> updating_own_files_since_;
  Instant own_files_level_at_ = loop_.now();
  std::optional<Error> own_problem_ = Error();  // Members wait for the first update.
  Instant next_mail_backup_;
  bool has_mail_failed_ = false;
  // As kAsRebuiltFile has it.
  const Bytes as_rebuilt_ =
      read_file(premises_.config.common.data / kAsRebuiltFile).value_or(Bytes());
  std::atomic<bool> may_be_rehearsal_ = !as_rebuilt_.empty();
  bool is_place_left_alone_ = false;
  std::optional<std::promise<void>> first_look_{std::in_place};
  std::optional<Error> news_problem_;
  Instant own_files_seen_at_;  // When the last look that has ended began.
  std::atomic<bool> may_be_image_ = false;
  bool has_backups_file_ = false;
  std::atomic<bool> is_stopping_ = false;
  Ration taking_in_{premises_.backing_up, 1};
};

}  // namespace pledger::host
