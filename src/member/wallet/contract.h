// The port between the wallet and a contract. The wallet saves requests, paces proofs, sends
// transactions and keeps history. A contract says which transaction to make next, and what a row
// of the ledger means. SimpleContract does half of that for one request a transaction.
#pragma once

#include "wallet/history/history.h"
#include "wallet/outbox/hint_turns.h"
#include "wallet/outbox/proving.h"
#include "wallet/recovery/replay_rules.h"
#include "wallet/requests/authorship.h"
#include "wallet/requests/catalogue.h"
#include "wallet/requests/record.h"
#include "wallet/review.h"
#include "wallet/sync/follower.h"

namespace pledger::wallet {

class LedgerClock;
class RequestReplay;

// A transaction that a contract wants to make.
struct Draft {
  using Id = uint64_t;
  struct Item {
    RecordView record;
    Outcome outcome{};
    std::optional<Request> completed{};  // What the ledger gets, if not just what the clerk said.
  };

  Id id = 0;                // The contract's own number for it.
  std::vector<Item> items;  // The requests that it answers. There may be none.
  // Runs once, on another thread. The statement names the root of the seal that `next` was given.
  absl::AnyInvocable<Result<Built>()> build;
  // Whether letting more requests gather for it would have gained nothing.
  bool is_full = true;
  // Drafts that the contract has forgotten: young ones whose requests this one carries, and any
  // unsent ones that it would only have dropped. They are never sent.
  std::vector<Id> replaces{};
  HintTurn turn{};  // From Host::take_turn.
};

// Stands for the clerk of a request that the wallet made itself. No clerk can have this name.
inline constexpr const char* kWalletsOwnName = "(wallet)";

// What the wallet lends to its contracts. It outlives them.
class Host {
 public:
  virtual ~Host() = default;

  virtual const notes::SpendingKey& key() const = 0;
  virtual Loop& loop() = 0;
  virtual Store& store() = 0;
  virtual StoreId store_id() const = 0;
  virtual uint64_t restored_ms() const = 0;  // When a restore gave the store that id, or zero.
  virtual Follower& follower() = 0;
  virtual LedgerClock& clock() = 0;  // No draft is asked for unless it is sure.
  virtual const RequestReplay& replay() const = 0;
  // Whether it has caught up since it opened.
  virtual bool ready() const = 0;
  // Whether the validators are pushing back, so that work which can wait should.
  virtual bool is_ledger_busy() const = 0;
  // Whether the head is behind the tip. A proof that must wait for the head is then dropped, and
  // should not be made again before it could be sent.
  virtual bool awaits_mail() const = 0;
  // How many proofs may run at once.
  virtual size_t cores() const = 0;

  // Has `next` and `review` called again soon. The wallet does so by itself after each call that
  // tells a contract of a change.
  virtual void wake() = 0;
  // Runs `task` once the wallet has read all that had committed before this call. Every proof
  // sends the same question, so asking it for a refusal shows nothing to a relay.
  virtual void confirm(Task task) = 0;
  // Saves the outcome that a request must get, so that a restart cannot judge it differently.
  // A request that awaited approval no longer does. `by` is empty or kOvertaken.
  virtual void rule(const RequestRecord& record, Outcome outcome, const std::string& by) = 0;
  void rule(const RequestRecord& record, Outcome outcome) { rule(record, outcome, {}); }
  // The newest request under this reference whose outcome is in no seal yet, or null.
  virtual RecordView find_unsealed(Operation operation, const std::string& ref) const = 0;
  // That of this very round, though a clerk may have begun the next since its receipt.
  virtual RecordView find_unsealed(const Request& request) const = 0;
  // The round that answers for this reference, as Book::find gives it, or null.
  virtual Result<RecordView> find_record(Operation operation, const std::string& ref) const = 0;
  // The counters for the frame of a draft on the head, which may send a note to `counterparty`.
  // `most_cut` is for the watermark: see notes/watermark.h.
  virtual HintTurn take_turn(std::optional<MemberId> counterparty, Amount most_cut) = 0;
  // A rank that is later than all so far.
  virtual Rank take_rank() = 0;
  // Saves the request's place. No transaction that is drafted from now on is sent before that.
  virtual void place(const RequestRecord& record, Rank rank,
                     std::optional<Admission> admission) = 0;
  // Enters a request that the contract's rules call for. It needs no approval, and starts a new
  // round if the last did not commit. Fails as Wallet::enter does.
  virtual Result<> enter_unasked(const Request& request) = 0;
};

// Used from the wallet's loop. A restart forgets all drafts: the contract is told of the pending
// requests again and plans afresh, and request keys stop a second effect.
class Contract {
 public:
  virtual ~Contract() = default;

  virtual const Vocabulary& vocabulary() const = 0;
  // Loads what the contract keeps in the store. It comes before all the calls below.
  virtual Result<> open(Host& host) = 0;

  // Fails if the request may not be entered, and nothing is then saved. Whatever passes must
  // always be provable, at least as a refusal.
  virtual Result<> check(const SealView& head, const notes::Member& self,
                         const Request& request) const = 0;
  // The money that the request puts at stake, by which the rule on approvals goes.
  virtual Amount stake(const Request& request) const { return request.amount; }
  // What has undone a committed request, as far as the wallet has read.
  virtual std::optional<Undoing> undoing_of(const RequestState& /*state*/) const {
    return std::nullopt;
  }
  // Whether the request came to nothing, so that another round cannot double it.
  bool may_try_again(const RequestState& state) const {
    if (state.outcome != Outcome::committed) return state.outcome.has_value();
    return undoing_of(state).value_or(Undoing{}).may_try_again;
  }
  // Whether a clerk who asks to may start another round under this request's reference.
  virtual bool takes_another_round(const RequestState& state) const { return may_try_again(state); }

  // A request was entered, or was loaded at a start. One that is held comes again once it has been
  // approved or declined, and may not be in a draft before then. One also comes again when it
  // starts or stops awaiting confirmation, or gets a ruling because its receipt was false.
  virtual void on_entered(const RecordView& record) = 0;
  virtual void on_seated(const RecordView& /*record*/) {}  // It has got one more seat.
  // The request's outcome is in a seal. No draft has the request any more. If it was half of a
  // pair, the other half is a request of its own now, with the same ticket and place.
  virtual void on_settled(const RequestRecord& record) = 0;

  // Called whenever a proof can start. Every transaction of the member's up to `head` has been
  // read, or is one of the drafts. Other members' rows may be unread: see RequestRecord::mail_end.
  virtual std::optional<Draft> next(const SealView& head) = 0;
  // The same, for a contract that may replace `young` drafts. The newest is first.
  virtual std::optional<Draft> next_or_replace(const SealView& head,
                                               std::span<const Draft::Id> /*young*/) {
    return next(head);
  }
  // A draft that does nothing, if the contract can make one. See StandIns.
  virtual std::optional<Draft> stand_in(const SealView& /*head*/) { return std::nullopt; }
  // About how many full drafts it could give now, or how full the next would be. Zero if unknown.
  virtual double backlog() const { return 0; }
  // Whether it owes a transaction that no request asks for yet, so that the wallet must stay open.
  virtual bool has_duties() const { return false; }
  // Whether it needs the detail rows of what others send the member in this seal.
  virtual bool reads_attachments(ledger::SealNumber /*seal*/) const { return false; }
  // Whether a draft that has been proved may be sent.
  virtual Review review(Draft::Id /*draft*/) { return Review::send; }
  // The draft has a receipt, which counts only once its seal is certified.
  virtual void on_claimed(Draft::Id /*draft*/) {}
  // The draft has its receipt. Its seal is still to come.
  virtual void on_committed(Draft::Id /*draft*/) {}
  // The draft is in a certified seal beyond the head, so later ones may spend what it made. If
  // this returns true it is never dropped, and is read in its turn. Otherwise it may come again.
  virtual bool on_ahead(Draft::Id /*draft*/, const Finding& /*finding*/) { return false; }
  // The draft can never commit, so its requests and notes are free again.
  virtual void on_dropped(Draft::Id draft) = 0;

  // What the request's line of history will be about. See HistoryLine.
  virtual std::string about(const Request& /*request*/) const { return {}; }
  // Erases from the store all that `read` has put there. The contract is then opened afresh, and
  // reads its rows again.
  virtual Result<> forget_feed() { return {}; }
  // In place of `read`, for a contract with no operations, while the ledger is read again.
  virtual void read_again(const Finding& /*finding*/) {}

  // How its requests are asked for again after a recovery of the ledger.
  virtual const ReplayRules& replay_rules() const { return ReplayRules::plain(); }

  // Called for each seal, before its rows are read.
  virtual void on_seal(const SealView& /*seal*/) {}
  // Applies a row whose tag names the member, and returns its lines of history, which may be
  // none. Returns nothing if the row does not open in this contract. `draft` is set if this wallet
  // made the row. Writes to the store are atomic with the wallet's place in the feed.
  virtual std::optional<std::vector<HistoryLine>> read(const SealView& seal, const Finding& finding,
                                                       std::optional<Draft::Id> draft) = 0;
};

using Contracts = std::vector<std::unique_ptr<Contract>>;

}  // namespace pledger::wallet
