#include "wallet/sync/ledger_clock.h"

namespace pledger::wallet {
namespace {

using namespace std::chrono_literals;

// A calendar that is as near as this counts as right, since the validators' own clocks differ.
constexpr int64_t kSlackMs = 1'000;
// The seal of a check takes a while to come, so a correction may prove too low by some seconds.
constexpr int64_t kUsualDelayMs = 10'000;
constexpr Duration kLifeOfCheck = 1h;  // A machine's clock drifts by less than the slack in that.
constexpr Duration kGapOfWatch = 30s;  // It asks at every other look, so once a minute.
constexpr Duration kWorthAwaiting = 2s;
// The longer a seal took, the less it says. So a slow one is asked for again, with more patience.
constexpr Duration kFirstPatience = 10s;
constexpr Duration kMostPatience = 5min;

}  // namespace

LedgerClock::LedgerClock(Loop& loop, Client& client, Follower& follower, Task on_sure)
    : loop_(loop),
      follower_(follower),
      on_sure_(std::move(on_sure)),
      fresh_seal_(loop, client, follower) {}

void LedgerClock::start() {
  has_started_ = true;
  look();
}

// After a jump the steady clock is the best guess. But that misses a virtual machine's pause.
void LedgerClock::look() {
  if (!has_started_ || !is_checked()) return;
  if (const int64_t lead_ms = calendar_lead_ms();
      !lead_ms_ || std::abs(lead_ms - *lead_ms_) > kSlackMs) {
    correct_by(correction_ms_ + lead_ms_.value_or(lead_ms) - lead_ms);
    lead_ms_ = lead_ms;
    doubt();
  }
  if (const SharedSeal& head = follower_.head(); head && head->header.number != heeded_) {
    heeded_ = head->header.number;
    heed(int64_t(head->header.unix_time_ms));
  }
  const bool is_due = is_in_doubt_ || loop_.now() - checked_at_ > kLifeOfCheck;
  if (is_due && !is_asking_) ask(kFirstPatience);
}

void LedgerClock::look_for_a_caller() {
  is_relied_on_ |= is_to_be_relied_on_;
  look();
}

uint64_t LedgerClock::now_ms() {
  look_for_a_caller();
  const SharedSeal& head = follower_.head();
  return std::max<int64_t>(unbounded_ms(), head ? int64_t(head->header.unix_time_ms) : 0);
}

bool LedgerClock::is_sure() {
  look();
  return !is_checked() || (has_started_ && !is_in_doubt_);
}

Result<> LedgerClock::check_is_sure() {
  if (is_sure()) return {};
  return fail("catching_up", "the wallet is asking the ledger for the date; try again in a moment");
}

bool LedgerClock::is_worth_awaiting() {
  look_for_a_caller();
  return is_awaited_;
}

bool LedgerClock::may_be_held_back() { return is_sure() && correction_ms_ < -kUsualDelayMs; }

void LedgerClock::after_next_seal(Task task) {
  before_a_seal_.push_back(std::move(task));
  if (before_a_seal_.size() == 1) serve_next_seal();
}

// Those that come meanwhile share the seal after it, so a busy wallet asks once for each seal.
void LedgerClock::serve_next_seal() {
  fresh_seal_.await(kFirstPatience, [this, count = before_a_seal_.size()](const auto& sealed_ms) {
    if (!sealed_ms) {
      doubt();
      end_waiting();  // These have waited long enough.
    }
    look();
    std::vector<Task> served;
    const auto end = sealed_ms ? before_a_seal_.begin() + ptrdiff_t(count) : before_a_seal_.end();
    std::move(before_a_seal_.begin(), end, std::back_inserter(served));
    before_a_seal_.erase(before_a_seal_.begin(), end);
    if (!before_a_seal_.empty()) serve_next_seal();
    for (Task& task : served) task();
  });
}

bool LedgerClock::is_checked() const {
  const notes::Member* self = follower_.self();
  return self != nullptr && (self->role == notes::Role::bank || is_relied_on_);
}

int64_t LedgerClock::calendar_lead_ms() const {
  return int64_t(loop_.unix_time_ms()) - (loop_.now().time_since_epoch() / 1ms);
}

int64_t LedgerClock::unbounded_ms() const { return int64_t(loop_.unix_time_ms()) + correction_ms_; }

// The seal may be of any age, so it proves only that the ledger's time has come as far.
void LedgerClock::heed(int64_t sealed_ms) {
  const int64_t ahead_ms = sealed_ms - unbounded_ms();
  const bool is_guess = is_in_doubt_ && correction_ms_ != 0;
  if (ahead_ms > kSlackMs) {
    correct_by(correction_ms_ + ahead_ms);
    if (ahead_ms > kUsualDelayMs) doubt();
  } else if (ahead_ms >= -kSlackMs && !is_guess) {
    settle();
  }
}

void LedgerClock::correct_by(int64_t correction_ms) {
  if (std::exchange(correction_ms_, correction_ms) != correction_ms) ++corrections_;
}

void LedgerClock::doubt() {
  ++corrections_;
  if (std::exchange(is_in_doubt_, true)) return;
  is_awaited_ = true;
  loop_.after(kWorthAwaiting, lifetime_.guard([this, number = ++doubts_] {
    if (doubts_ == number) end_waiting();
  }));
}

void LedgerClock::end_waiting() {
  is_awaited_ = false;
  for (Task& task : std::exchange(waiting_, {})) task();
}

void LedgerClock::settle() {
  checked_at_ = loop_.now();
  watch();
  if (!std::exchange(is_in_doubt_, false)) return;
  if (waiting_.empty()) is_awaited_ = false;
  loop_.post(lifetime_.guard([this] {
    on_sure_();
    if (!is_in_doubt_) end_waiting();
  }));
}

// Reports go by this clock too, and a wallet that only shows them asks for no seal of its own.
void LedgerClock::watch() {
  if (correction_ms_ >= -kUsualDelayMs || std::exchange(is_watching_, true)) return;
  loop_.after(kGapOfWatch, lifetime_.guard([this] {
    is_watching_ = false;
    if (!is_asking_ && loop_.now() - checked_at_ > kGapOfWatch) ask(kFirstPatience);
    watch();
  }));
}

// The seal was closed at some moment of the wait. A clock that fits any such moment is right.
void LedgerClock::ask(Duration patience) {
  is_asking_ = true;
  fresh_seal_.await(patience, [this, patience, began = loop_.now(),
                               lead_ms = calendar_lead_ms()](const Result<uint64_t>& sealed_ms) {
    const bool has_jumped = std::abs(calendar_lead_ms() - lead_ms) > kSlackMs;
    if (!sealed_ms || has_jumped) return ask(std::min(2 * patience, kMostPatience));
    is_asking_ = false;
    const int64_t behind_ms = int64_t(*sealed_ms) - int64_t(loop_.unix_time_ms());
    const int64_t waited_ms = (loop_.now() - began) / 1ms;
    const bool is_right = behind_ms <= kSlackMs && -behind_ms <= waited_ms + kSlackMs;
    lead_ms_ = lead_ms;
    correct_by(is_right ? 0 : behind_ms);
    settle();
  });
}

}  // namespace pledger::wallet
