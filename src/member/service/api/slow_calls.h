#pragma once

#include <atomic>
#include <stop_token>

#include "base/alarm.h"
#include "base/attempt.h"
#include "net/worker_pool.h"
#include "service/api/call.h"
#include "service/api/slots.h"

namespace pledger::service {

// A thread for calls that may take minutes, one at a time. It and the threads that it starts give
// way to the clerks' work. The work is asked to stop when its caller leaves, or this is destroyed.
class SlowCalls {
 public:
  // It returns the reply or, if it has begun a stream, the rest of that.
  using Work = absl::AnyInvocable<Result<net::HttpReply>(std::stop_token)>;

  // Each call takes one of `slots`, which other wallets may share.
  SlowCalls(Loop& loop, Slots slots)
      : loop_(loop), slots_(std::move(slots)), alarm_(loop, [this] { watch_caller(); }) {}
  ~SlowCalls() { stop_.request_stop(); }

  Result<> run(const Call::Ptr& call, Work work) { return run(call, std::move(work), slots_); }
  // With one of `slots` instead.
  Result<> run(const Call::Ptr& call, Work work, const Slots& slots) {
    Result<Slots::Slot> slot = slots.take();
    if (!slot || running_.exchange(true)) {
      return fail("busy",
                  "the wallet is reading the whole ledger or opening a total: try again later");
    }
    if (!thread_) thread_.emplace("slow-call", 1, net::Priority::low);
    stop_ = {};
    call_ = call;
    thread_->run([this, call, slot = std::move(*slot), work = std::move(work),
                  stop = stop_.get_token()]() mutable {
      Result<net::HttpReply> answer = attempt_to_answer([&] { return work(stop); });
      slot.reset();
      running_ = false;
      answer ? call->send(std::move(*answer)) : call->send_error(answer.error());
    });
    watch_caller();
    return {};
  }

 private:
  void watch_caller() {
    const Call::Ptr call = call_.lock();
    if (!call) return;
    if (!call->is_wanted()) return void(stop_.request_stop());
    alarm_.ring_by(loop_.now() + std::chrono::milliseconds(250));
  }

  Loop& loop_;
  const Slots slots_;
  std::atomic<bool> running_ = false;
  std::stop_source stop_;
  std::weak_ptr<Call> call_;
  Alarm alarm_;
  std::optional<net::WorkerPool> thread_;
};

}  // namespace pledger::service
