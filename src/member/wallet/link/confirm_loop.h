// Sends Confirms for as long as its owner wants them, one at a time and with pauses between.
#pragma once

#include "wallet/link/client.h"

namespace pledger::wallet {

// Used from one loop. Destroying it cancels the call that is out.
class ConfirmLoop {
 public:
  // Gives the call to send now. With none, the loop rests until `wake`.
  using Next = absl::AnyInvocable<std::optional<protocol::Confirm>()>;
  // Takes an answer, and gives the pause before the next call.
  using OnAnswer = absl::AnyInvocable<Duration(const protocol::Reply&)>;

  ConfirmLoop(Loop& loop, Client& client, Next next, OnAnswer on_answer)
      : loop_(loop), client_(client), next_(std::move(next)), on_answer_(std::move(on_answer)) {}
  ~ConfirmLoop();

  // If the loop rests, it asks `next` in a later task.
  void wake();

 private:
  void ask();

  Loop& loop_;
  Client& client_;
  Next next_;
  OnAnswer on_answer_;
  bool is_awake_ = false;
  Task cancel_;  // For the newest call.
  Lifetime lifetime_;
};

}  // namespace pledger::wallet
