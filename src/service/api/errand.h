#pragma once

#include <atomic>
#include <thread>

#include "base/loop.h"
#include "service/api/call.h"

namespace pledger::service {

// A thread for calls that may take minutes, one at a time. Destroying it asks the work to stop.
class Errand {
 public:
  using Work = absl::AnyInvocable<Result<nlohmann::json>(std::stop_token)>;

  // Answers `call` with what `work` returns.
  Result<> run(const Call::Ptr& call, Work work) {
    if (running_.exchange(true)) {
      return fail("busy",
                  "the wallet is reading the whole ledger or opening a total: try again later");
    }
    thread_ = std::jthread([this, call, work = std::move(work)](std::stop_token stop) mutable {
      const Result<nlohmann::json> answer = work(std::move(stop));
      running_ = false;
      answer ? call->reply(*answer) : call->refuse(answer.error());
    });
    return {};
  }

 private:
  std::atomic<bool> running_ = false;
  std::jthread thread_;
};

}  // namespace pledger::service
