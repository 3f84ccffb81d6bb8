// Takes contracts' drafts to a verdict: builds, proves and sends each, and reads the answer.
#pragma once

#include <set>

#include "base/alarm.h"
#include "wallet/outbox/confirmer.h"
#include "wallet/outbox/false_aborts.h"
#include "wallet/outbox/pacer.h"
#include "wallet/outbox/stand_ins.h"
#include "wallet/requests/book.h"
#include "wallet/stage.h"
#include "wallet/wallet.h"

namespace pledger::wallet {

// An attempt is one draft on its way. It leaves only when it is sealed or can never commit, so a
// request is in one attempt at most, and a contract's notes are never freed early. Attempts are not
// resumed: a restarted wallet reads an earlier one that commits like another copy's transaction.
class Outbox {
 public:
  struct Parts {
    const Ports& ports;
    const Contracts& contracts;
    Store& store;
    Client& client;
    Follower& follower;
    LedgerClock& clock;
    Book& book;
    Counters& counters;
    const Observers& observers;
    notes::ViewingKey key;
    std::function<bool()> is_only_copy;  // As in Options.
  };
  // A row of the feed that one of the attempts made.
  struct Made {
    Contract* contract = nullptr;
    Draft::Id draft = 0;
    ledger::DetailRow detail;
  };

  explicit Outbox(const Parts& parts);

  // Lets it start proofs. The follower must have caught up.
  void start();
  // Starts no more proofs, for good.
  void stop() { is_stopped_ = true; }
  // Asks the contracts for drafts and reviews, in a later task.
  void wake();
  // See FollowerPorts::on_tip.
  void on_tip();
  // Fixes the mail that the request waits for.
  void on_entered(const SharedRecord& record);
  bool awaits_mail() const { return parts_.follower.head() != parts_.follower.tip(); }
  bool is_ledger_busy() const { return pacer_.is_busy(conditions()); }
  void confirm(Task task);
  HintTurn take_turn(std::optional<MemberId> counterparty, Amount most_cut);

  bool has_made(const ledger::TreeHash& leaf) const { return by_leaf_.contains(leaf); }
  // A row under the member's key is in the seal at hand. If an attempt made it, that attempt ends.
  std::optional<Made> on_sealed(const ledger::TreeHash& leaf, ledger::Position position);
  // Another transaction of the member's has committed. These drop the attempts that it has beaten.
  void drop_rivals(const ledger::Nullifiers& spent);
  void drop_rival(const RequestRecord& answered);
  // The request is about to be withdrawn. This drops its attempt, unless that may still commit. It
  // then returns false, and tells the contract of the ruling if the attempt fails.
  bool recall(const SharedRecord& record);

  // The records that hold every outcome given so far end here.
  ledger::Position committed_end() const;
  bool is_empty() const { return attempts_.empty(); }
  // Whether a contract may be spending what lies beyond the head, which a recovery could lose.
  bool has_any_ahead() const { return !ahead_.empty(); }
  const std::optional<Error>& fault() const { return fault_; }

 private:
  using Id = uint64_t;
  struct Attempt {
    Id id = 0;
    Contract* contract = nullptr;
    Draft::Id draft = 0;
    std::vector<std::pair<SharedRecord, Outcome>> items;
    std::map<const RequestRecord*, Request> completed{};  // As in Draft::Item.
    Stage stage = Stage::proving;
    ledger::Transaction transaction;  // Its statement once it is built, and then its proof.
    std::optional<Client::CallId> call;
    // Set once its outcomes have been given. Until the seal, that rests on one validator's word.
    std::optional<ledger::Position> position;
    std::vector<RequestState> states_before;  // Of its items, in case that word is false.
    uint32_t waits_ended = 0;                 // See `await_position`.
    Instant started_at;
    Instant oldest;  // The entry of its oldest request.
    Instant made_at;
    Duration least_hold{};  // See Pacer::least_hold.
    Instant sent_at;
    std::optional<HintTurn> unused_turn;  // Until it is sent.
    ledger::TreeHash leaf;                // Once it is built.
    bool is_stand_in = false;
    // It stays until the wallet has read what other copies had committed when it began.
    bool awaits_other_copies = false;
    std::vector<SharedRecord> recalled{};
  };

  // A callback that runs `step(attempt, arguments...)` if the attempt is still here.
  template <class Step>
  auto with_attempt(Id id, Step step);

  Pacer::Conditions conditions() const;
  void review_those_held_back();
  void dispatch();
  bool start_next();
  bool start_stand_in(const SealView& head, const Proving::Core& core);
  void tell_of_those_ahead();
  bool reaches_those_ahead() const;
  void tend_parked();
  Attempt& attempt_of(const RequestRecord& record);
  std::vector<Draft::Id> young_drafts(const Contract& contract) const;
  void abandon(const Contract& contract, Draft::Id draft);
  void confirm_later(Id id);
  void begin(Contract& contract, Draft& draft, const SealView& head, Proving::Core core);
  void prove(Attempt& attempt, Built built, Proving::Core core);
  void free_prover(Proving::Core core);
  void review(Attempt& attempt);
  bool follows_one_under_way(const Attempt& attempt) const;
  void send(Attempt& attempt);
  void submit(Attempt& attempt, Client::First first);
  void send_again(Attempt& attempt);
  void await_position(Attempt& attempt, ledger::Position end, std::function<void(Attempt&)> step);
  void on_reply(Attempt& attempt, const protocol::Reply& reply);
  void on_path(Attempt& attempt, ledger::Position position,
               const std::vector<ledger::TreeHash>& siblings);
  void on_commit(Attempt& attempt, ledger::Position position);
  void await_certified_seal(Attempt& attempt);
  void time_commit(const Attempt& attempt);
  void on_unexplained_spend(Attempt& attempt);
  void on_fault(Attempt& attempt, Error error);
  void drop(Id id);
  Attempt remove(Id id);

  Parts parts_;
  Confirmer confirmer_;
  Pacer pacer_;
  WaitMeter meter_;
  std::map<Id, Attempt> attempts_;
  std::map<ledger::TreeHash, Id> by_leaf_;
  HintTurns turns_;
  std::set<Id> parked_;
  ledger::SealNumber wanted_seal_ = 0;  // The last one that parked attempts asked for.
  size_t idle_clashes_ = 0;             // Unexplained spends in a row, of attempts with no request.
  std::set<Id> in_review_;
  Instant reviews_rest_until_ = Instant::min();
  std::set<Id> ahead_;  // As in Contract::on_ahead.
  StandIns stand_ins_;
  FalseAborts false_aborts_;
  std::set<Id> silent_;  // Attempts that have yet to ask for a confirmed position, dropped or not.
  bool is_drafting_ = false;
  bool has_joined_ = false;  // A contract asked for a confirmed position while drafting.
  Id next_id_ = 1;
  size_t next_contract_ = 0;  // Contracts take turns.
  bool has_started_ = false;
  bool is_stopped_ = false;
  bool is_resuming_ = false;  // Until the first dispatch, if requests were pending at the start.
  bool will_dispatch_ = false;
  bool was_unsettled_ = false;  // At the last dispatch.
  ledger::Position sealed_end_ = 0;
  std::optional<Error> fault_;
  Alarm alarm_{parts_.ports.loop, [this] { dispatch(); }};
  Lifetime lifetime_;
};

}  // namespace pledger::wallet
