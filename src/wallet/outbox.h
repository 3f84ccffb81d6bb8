// Takes attempts from a job to a verdict: builds, proves, saves, sends, and reads the answer.
#pragma once

#include <deque>
#include <set>

#include "wallet/attempt.h"
#include "wallet/confirmer.h"
#include "wallet/file_pace.h"
#include "wallet/holdings.h"
#include "wallet/wallet.h"

namespace pledger::wallet {

// An attempt leaves only when it is sealed or cannot commit, so its notes are never freed early.
class Outbox {
 public:
  enum class Refusal : uint8_t { holds, undecided, is_void };

  class Owner {
   public:
    virtual ~Owner() = default;
    // A proof that took one of the planner's slots has ended.
    virtual void on_proved(bool can_wait) = 0;
    // Whether a proved refusal may be sent.
    virtual Refusal review(const Attempt& refusal) = 0;
    virtual void on_committed(const Attempt& attempt, ledger::Position position) = 0;
    // The attempt has left the outbox, and its requests and pieces are free.
    virtual void on_dropped(const Attempt& attempt) = 0;
  };

  struct Parts {
    const Ports& ports;
    Store& store;
    Client& client;
    Follower& follower;
    const Holdings& holdings;
    Counters& counters;
  };

  Outbox(const Parts& parts, const notes::SpendingKey& key, Owner& owner);

  // The attempts from before a restart. Give each an id and `adopt` it.
  Result<std::vector<Attempt>> load() const;
  void adopt(Attempt attempt);
  // Carries on with the adopted attempts that the feed has not settled.
  void wake();

  void start(plan::Job job, std::vector<pool::Decision> decisions);
  void review_refusals();

  bool is_attempt(const ledger::TreeHash& leaf) const { return by_leaf_.contains(leaf); }
  // What a transaction with this leaf does, if this wallet made it.
  const pool::Effects* effects_of(const ledger::TreeHash& leaf) const;
  // A transaction under the member's key is in the seal at hand. Returns its job if it was one of
  // the attempts, and otherwise drops those that it has made impossible.
  std::optional<plan::Job> on_sealed(const ledger::TreeHash& leaf, const pool::Effects& effects,
                                     ledger::Position position);

  // Whether more attempts would only queue, and go stale there.
  bool is_congested() const;
  const std::optional<Error>& fault() const { return fault_; }

 private:
  using Id = plan::JobId;
  // An attempt whose proof waits for room in the link.
  struct HeldBack {
    Id id;
    bool can_wait;
    pool::State::Ptr judged_under;
  };

  Attempt* find(Id id);
  // A callback that runs `step(attempt, arguments...)` if the attempt is still here.
  template <class Step>
  auto with_attempt(Id id, Step step);

  void prepare_held_back();
  void prepare(Attempt& attempt, bool in_slot);
  void on_built(Id id, const pool::State::Ptr& state, Result<pool::Built> built, Task free_slot);
  void await_saving(Id id, Duration patience);
  void save(Attempt& attempt, Attempt::Saved saved);
  void unsave(const Attempt& attempt);
  void send_if_ready(Attempt& attempt);
  void send(Attempt& attempt);
  void end_call(Attempt& attempt);
  void on_reply(Attempt& attempt, const protocol::Reply& reply);
  void on_commit(Attempt& attempt, ledger::Position position);
  void on_fault(Attempt& attempt, Error error);
  void drop(Id id);
  Attempt remove(Id id);

  Parts parts_;
  notes::SpendingKey key_;
  Owner& owner_;
  Confirmer confirmer_;
  std::map<Id, Attempt> attempts_;
  std::map<ledger::TreeHash, Id> by_leaf_;
  // Attempts from before a restart that were proved afresh. They may yet commit in their place.
  std::map<ledger::TreeHash, pool::Effects> superseded_;
  std::deque<HeldBack> held_back_;
  std::set<Id> refusals_in_review_;
  // Of attempts that can wait: those that are ready to send, and how many have been.
  std::deque<Id> patient_queue_;
  size_t patient_calls_ = 0;
  FilePace file_pace_;
  size_t proving_ = 0;
  std::optional<Error> fault_;
  Lifetime lifetime_;
};

}  // namespace pledger::wallet
