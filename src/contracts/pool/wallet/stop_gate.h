// Transactions commit in any order, so a stop and an acceptance on one line are never on their way
// together. The later draft waits until the earlier one is in a seal, and an acceptance is then
// judged against the stop. Acceptances that are in no draft yet hold no stop up.
#pragma once

#include "contracts/pool/rules/request.h"
#include "wallet/contract.h"

namespace pledger::pool {

class StopGate {
 public:
  using DraftId = wallet::Draft::Id;
  enum class Stage : uint8_t {
    coming,
    held_back,  // By the planner, which may be waiting for a later draft. So none waits for it.
    sent,
  };

  void on_drafted(const wallet::Draft& draft);
  // Returns whether that is a change for a draft that the gate follows.
  bool set_stage(DraftId draft, Stage stage);
  // It is in a seal, or can never commit.
  void on_gone(DraftId draft) { drafts_.erase(draft); }

  bool must_wait(DraftId draft) const;

 private:
  struct Passing {
    MemberId line = 0;  // A transaction has one counterparty.
    bool stops = false;
    bool accepts = false;
    Stage stage{};
  };

  std::map<DraftId, Passing> drafts_;
};

}  // namespace pledger::pool
