// Asks a quorum how far the ledger has committed, for attempts whose proving starts.
#pragma once

#include "base/alarm.h"
#include "wallet/link/confirm_loop.h"
#include "wallet/sync/follower.h"

namespace pledger::wallet {

// Only a refusal needs the answer, but every attempt asks, or the call would give refusals away.
// Attempts that start close together share one call.
class Confirmer {
 public:
  using Call = uint64_t;
  // With a seal's wait, an answer still comes well within a proof's second.
  static constexpr Duration kPauseBetweenCalls = std::chrono::milliseconds(500);

  Confirmer(Loop& loop, Client& client, Follower& follower);

  // Runs `task` once the wallet has reached the position that the next call confirms.
  void join(Task task) { waiting_.push_back(std::move(task)); }
  Call next_call() const { return made_ + 1; }
  // Has this call made soon, unless it already has been.
  void ask_for(Call wanted);

 private:
  void wake();
  std::optional<protocol::Confirm> next();
  Duration on_answer(const protocol::Reply& reply);
  void run_at(ledger::Position position, std::vector<Task> tasks);

  Loop& loop_;
  Client& client_;
  Follower& follower_;
  std::vector<Task> waiting_;    // For the next call.
  std::vector<Task> asked_for_;  // By the call that is out.
  Call made_ = 0;
  bool is_wanted_ = false;
  Instant resumes_at_ = Instant::min();
  Alarm pause_{loop_, [this] { wake(); }};
  ConfirmLoop calls_;
  Lifetime lifetime_;
};

}  // namespace pledger::wallet
