// Asks a quorum how far the ledger has committed, for attempts whose proving starts.
#pragma once

#include <map>

#include "base/alarm.h"
#include "wallet/link/client.h"
#include "wallet/sync/follower.h"

namespace pledger::wallet {

// Only a refusal needs the answer, but every attempt asks, or the call would give refusals away.
// Attempts that start close together share one call.
class Confirmer {
 public:
  using Call = uint64_t;
  // From one call's start to the next. At a distance an answer takes longer, so two may be out.
  static constexpr Duration kLeastGap = std::chrono::milliseconds(250);

  Confirmer(Loop& loop, Client& client, Follower& follower)
      : loop_(loop), client_(client), follower_(follower) {}
  ~Confirmer();

  // Runs `task` once the wallet has reached the position that the next call confirms.
  void join(Task task) { waiting_.push_back(std::move(task)); }
  Call next_call() const { return made_ + 1; }
  // Has this call made soon, unless it already has been.
  void ask_for(Call wanted);

 private:
  struct Out {
    std::vector<Task> tasks;
    Task cancel;
  };

  void call_if_due();
  void run_at(ledger::Position position, std::vector<Task> tasks);

  Loop& loop_;
  Client& client_;
  Follower& follower_;
  std::vector<Task> waiting_;  // For the next call.
  std::map<Call, Out> out_;
  Call made_ = 0;
  bool is_wanted_ = false;
  Instant called_at_ = Instant::min();
  Alarm alarm_{loop_, [this] { call_if_due(); }};
  Lifetime lifetime_;
};

}  // namespace pledger::wallet
