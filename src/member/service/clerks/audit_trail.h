// Who changed the clerks or the policy, or took the viewing key, and when. Nothing is ever removed.
// Each entry is also a line of the security log, which has its type in place of its words.
#pragma once

#include <functional>
#include <map>

#include "service/security/event_intake.h"
#include "wallet/store/store.h"

namespace pledger::service {

// An entry is written in the task that makes its change, so a crash keeps both or neither.
// Used from the wallet's loop.
class AuditTrail {
 public:
  struct Entry {
    uint64_t number = 0;  // From 1, with no gaps.
    uint64_t unix_time_ms = 0;
    std::string clerk;  // Empty for the operator, who needs no account.
    std::string action;
  };

  // What the operator can do, to a stopped wallet or through a group's leader.
  static constexpr const char* kResetAdministrator = "gave admin new credentials";
  static constexpr const char* kEndedApprovals = "stopped requiring approvals";
  // The action of removing a clerk is this and the name. Stored entries are read by it.
  static constexpr std::string_view kRemoved = "removed ";
  // Likewise.
  static constexpr const char* kConfirmedRestore =
      "confirmed the clerks and policy after a restore";

  AuditTrail(Loop& loop, wallet::Store& store) : loop_(loop), store_(store) {}
  AuditTrail(const AuditTrail&) = delete;
  AuditTrail& operator=(const AuditTrail&) = delete;
  ~AuditTrail() { intake_->close(); }
  Result<> load();

  // `action` is in words, in the past tense, and never holds a password or a token.
  void add(SecurityEvent change, std::string action);
  // For an entry that stands for two changes. Add that entry in the same task.
  void add_to_next_entry(SecurityEvent change);
  void set_observer(std::function<void()> on_entry) { on_entry_ = std::move(on_entry); }
  // For the operator's change to a wallet that is not running. Call it first, so that a crash
  // cannot leave a change with no entry.
  static Result<> add(wallet::Storage& storage, SecurityEvent change, std::string action);

  const EventLog& events() const { return events_; }
  // For the events that change nothing, and so get no entry here.
  const std::shared_ptr<EventIntake>& intake() const { return intake_; }

  // Those numbered below `before`, the newest first.
  Result<std::vector<Entry>> list(uint64_t before, size_t most) const;
  // The time to give a request or a file that the next two will be asked about. It is the clock's,
  // unless that has stepped back, and always falls on the right side of each removal and restore.
  uint64_t date_entry_by(std::string_view name);
  // When the last clerk of this name was removed, or 0. With the name, it says who is meant.
  uint64_t last_removed_ms(std::string_view name) const;
  // Whether the clerk who had this name at that time has been removed. Another may have it now.
  bool was_removed_since(std::string_view name, uint64_t unix_time_ms) const;
  // The same, for the moment at which `count` gave this number. No clock has a part in it.
  bool was_removed_after_entry(std::string_view name, uint64_t number) const;
  uint64_t count() const { return count_; }
  // Whether a restore has been confirmed since that time. It may have lost the removal of any
  // clerk.
  bool was_restored_since(uint64_t unix_time_ms) const { return last_restored_ms_ > unix_time_ms; }
  std::optional<uint64_t> approvals_ended_ms() const {
    return approvals_ended_ms_;
  }  // The last time.

 private:
  void note(const Entry& entry);

  Loop& loop_;
  wallet::Store& store_;
  EventLog events_{loop_, store_};
  std::shared_ptr<EventIntake> intake_ = std::make_shared<EventIntake>(loop_, store_, events_);
  std::function<void()> on_entry_ = [] {};
  uint64_t count_ = 0;
  std::map<std::string, uint64_t, std::less<>> last_removed_ms_;
  std::map<std::string, uint64_t, std::less<>> last_removal_numbers_;  // Only those since `load`.
  uint64_t last_restored_ms_ = 0;
  std::optional<uint64_t> approvals_ended_ms_;
  uint64_t last_dated_ms_ = 0;
};

}  // namespace pledger::service
