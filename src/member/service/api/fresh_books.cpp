#include "service/api/fresh_books.h"

namespace pledger::service {

void FreshBooks::await(const Call::Ptr& call, Task done) {
  constexpr std::chrono::seconds kLongestWait{5};  // Longer than an election.
  constexpr size_t kMostRowsAwaited = 15;
  if (call->has_fresh_books || !health_.is_ledger_reachable()) return done();
  const uint64_t id = next_waiter_++;
  waiters_[id] = {call, std::move(done), restore_.credentials()};
  // A light wallet must first fetch the rows that it knows of, at a fixed pace.
  const Duration fetching =
      time_to_fetch(std::min(wallet_.follower().progress().waiting_rows, kMostRowsAwaited));
  loop_.after(kLongestWait + fetching, lifetime_.guard([this, id] {
    if (auto late = waiters_.extract(id)) late.mapped().resume();
  }));
  ask();
}

void FreshBooks::Waiter::resume() {
  const Result<> allowed = call->check_may_resume();
  allowed ? done() : call->send_error(allowed.error());
}

// An answer says nothing of what committed after its question, so later calls need the next one.
void FreshBooks::ask() {
  if (waiters_.empty() || std::exchange(is_asking_, true)) return;
  // In a task of its own, which follows those that announce the outcomes in the last seal.
  wallet_.catch_up(lifetime_.guard([this, end = next_waiter_] {
    loop_.post(lifetime_.guard([this, end] { release_before(end); }));
  }));
}

void FreshBooks::release_before(uint64_t end) {
  while (!waiters_.empty() && waiters_.begin()->first < end) {
    Waiter waiter = std::move(waiters_.extract(waiters_.begin()).mapped());
    waiter.call->has_fresh_books = !waiter.credentials->have_ended;
    waiter.resume();
  }
  is_asking_ = false;
  ask();
}

}  // namespace pledger::service
