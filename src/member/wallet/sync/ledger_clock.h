// The ledger's time, as a wallet knows it between seals. Whatever decides money or an outcome by
// the date goes by this, since the machine's calendar may be wrong or be put right.
#pragma once

#include <deque>

#include "wallet/sync/fresh_seal.h"

namespace pledger::wallet {

// At a bank it is the machine's calendar, corrected by what a seal that had just been closed said.
// On a busy ledger any new seal will do. On an idle one it has one closed: at the start, after the
// calendar has jumped, each minute and before each change while that looks fast, and at most once
// an hour besides. None of that depends on what a clerk has entered. Any other member takes its
// calendar as it is, unless its contract relies on the date. Used from one loop. Callbacks run
// later than the call, and never after destruction.
class LedgerClock {
 public:
  // `on_sure` runs whenever a doubt has ended.
  LedgerClock(Loop& loop, Client& client, Follower& follower, Task on_sure);

  // The follower has caught up, so a seal that is closed from now on soon comes.
  void start();
  // From now on an outcome of this member's may depend on the date, as a bank's always can. The
  // checks begin at the start, or else when the time is next needed. If they began as a seal is
  // read, asking for another would show a relay that this one was the member's.
  void rely_on() { (has_started_ ? is_to_be_relied_on_ : is_relied_on_) = true; }
  // Heeds the calendar and the newest seal. Call it as each seal comes, when that says most.
  void look();

  // Unix time. It is a guess unless `is_sure`, but never before the newest seal.
  uint64_t now_ms();
  bool is_sure();
  // Fails with `catching_up` unless it is sure.
  Result<> check_is_sure();
  // Whether it is in a doubt so young that the seal which ends it is worth waiting for.
  bool is_worth_awaiting();
  // Call it only then. The tasks run in order, once it no longer is.
  void await(Task task) { waiting_.push_back(std::move(task)); }
  // A calendar that looks fast may be right, since a slow validator can hold the ledger's time
  // back. That can end at any moment, and an idle ledger makes no seal that would show it.
  bool may_be_held_back();
  // Runs the tasks in order, each once a seal that was closed after this call has been heeded. If
  // none comes soon, they run with the clock in doubt.
  void after_next_seal(Task task);
  // It grows whenever `now_ms` may have jumped.
  uint64_t corrections() const { return corrections_; }

 private:
  bool is_checked() const;
  void look_for_a_caller();
  int64_t calendar_lead_ms() const;
  int64_t unbounded_ms() const;
  void heed(int64_t sealed_ms);
  void correct_by(int64_t correction_ms);
  void doubt();
  void end_waiting();
  void settle();
  void watch();
  void ask(Duration patience);
  void serve_next_seal();

  Loop& loop_;
  Follower& follower_;
  Task on_sure_;
  FreshSeal fresh_seal_;
  bool has_started_ = false;
  bool is_to_be_relied_on_ = false;
  bool is_relied_on_ = false;
  bool is_asking_ = false;
  bool is_watching_ = false;
  bool is_in_doubt_ = false;
  bool is_awaited_ = false;
  std::vector<Task> waiting_;
  std::deque<Task> before_a_seal_;  // The first few may have asked for theirs.
  int64_t correction_ms_ = 0;       // Added to the calendar, it gives the ledger's time.
  std::optional<int64_t> lead_ms_;  // The calendar's over the steady clock, which a jump changes.
  Instant checked_at_{};
  ledger::SealNumber heeded_ = 0;
  uint64_t corrections_ = 0;
  uint64_t doubts_ = 0;
  Lifetime lifetime_;
};

}  // namespace pledger::wallet
