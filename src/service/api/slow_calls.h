#pragma once

#include <atomic>
#include <stop_token>

#include "net/worker_pool.h"
#include "service/api/call.h"

namespace pledger::service {

// A thread for calls that may take minutes, one at a time. It and the threads that it starts give
// way to the clerks' work. Destroying it asks the work to stop.
class SlowCalls {
 public:
  using Work = absl::AnyInvocable<Result<net::HttpReply>(std::stop_token)>;

  ~SlowCalls() { stop_.request_stop(); }

  // Answers `call` with what `work` returns.
  Result<> run(const Call::Ptr& call, Work work) {
    if (running_.exchange(true)) {
      return fail("busy",
                  "the wallet is reading the whole ledger or opening a total: try again later");
    }
    if (!thread_) thread_.emplace("slow-call", 1, net::Priority::low);
    thread_->run([this, call, work = std::move(work)]() mutable {
      Result<net::HttpReply> answer = work(stop_.get_token());
      running_ = false;
      answer ? call->send(std::move(*answer)) : call->send_error(answer.error());
    });
    return {};
  }

 private:
  std::atomic<bool> running_ = false;
  std::stop_source stop_;
  std::optional<net::WorkerPool> thread_;
};

}  // namespace pledger::service
