// The pool's part of a wallet: it judges requests, chooses their notes, and keeps the balances
// and the lines.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "contracts/pool/wallet/admission.h"
#include "contracts/pool/wallet/holdings.h"
#include "contracts/pool/wallet/overtakers.h"
#include "contracts/pool/wallet/places.h"
#include "contracts/pool/wallet/plan/planner.h"
#include "contracts/pool/wallet/stop_gate.h"
#include "wallet/wallet.h"

namespace pledger::pool {

struct Standing {
  // As of the newest seal, so the member really had them at one place in the ledger's order.
  Balances balances;
  // What the covered requests that are not in `balances` yet will add to them, beyond the reserve.
  Balances change_in_flight;
  Amount in_flight;  // The sum of their amounts.
  Amount available;  // The largest draw that would be covered now.
  Balances reserve;  // Kept for returns and cuts. Its room may be more than the member has.
};

// Fails with `catching_up` until the wallet is ready. Show it to a clerk only from `when_current`.
Result<Standing> standing_of(const wallet::Wallet& wallet);

// A list of contracts with only the pool in it, for tests and benchmarks. Without sharing, each
// request has a transaction to itself, which measures the ledger's rate.
wallet::Contracts pool_alone(bool share_transactions = true);

class Engine final : public wallet::Contract {
 public:
  explicit Engine(bool share_transactions = true)
      : planner_(share_transactions ? kMaxRequestsPerTx : 1) {}

  Standing standing() const;
  // As of the newest seal.
  const LineBook& book() const { return current_book(); }
  // The largest payment that the bank's line would take, after those that are pending or held.
  Amount left_on_line(MemberId bank) const;
  // Runs `enter`, and makes a draw-and-pay of each of these payments and the draw of its reference
  // and amount, which comes before it. That draw is refused if the line would not take the payment.
  Result<> enter_pairs(const wallet::Wallet& wallet, std::span<const wallet::Request> payments,
                       absl::FunctionRef<Result<>()> enter);
  // Call it before a draw-and-pay is tried again. It gives the half of the last attempt whose
  // outcome must be waited for first, if any. If another copy of the wallet may owe a withdrawal,
  // this makes it, if it `may_withdraw`.
  Result<std::optional<wallet::Request>> end_last_attempt(wallet::Wallet& wallet,
                                                          const wallet::Request& next_payment,
                                                          bool may_withdraw = true);
  const Pairs& pairs() const { return *pairs_; }

  // Whether the request is a payment to a bank that has committed.
  bool is_payment_to_a_bank(const wallet::RequestState& state) const;
  // Where such a payment stands. None until its seal has been read.
  std::optional<Payment> payment_of(const wallet::RequestState& state) const;

  const wallet::Vocabulary& vocabulary() const override { return pool::vocabulary(); }
  Result<> open(wallet::Host& host) override;
  Result<> check(const wallet::SealView& head, const notes::Member& self,
                 const wallet::Request& request) const override;
  Amount stake(const wallet::Request& request) const override;
  std::optional<wallet::Undoing> undoing_of(const wallet::RequestState& state) const override;
  void on_entered(const wallet::RecordView& record) override;
  void on_settled(const wallet::RequestRecord& record) override;
  std::optional<wallet::Draft> next(const wallet::SealView& head) override {
    return next_or_replace(head, {});
  }
  std::optional<wallet::Draft> next_or_replace(const wallet::SealView& head,
                                               std::span<const wallet::Draft::Id> young) override;
  wallet::Review review(wallet::Draft::Id draft) override;
  void on_committed(wallet::Draft::Id draft) override { planner_.on_committed(draft); }
  void on_dropped(wallet::Draft::Id draft) override;
  std::optional<std::vector<wallet::HistoryLine>> read(
      const wallet::SealView& seal, const wallet::Finding& finding,
      std::optional<wallet::Draft::Id> draft) override;

 private:
  plan::Planner& planner() const;
  LineBook& current_book() const;
  const wallet::RecordView& record_at(Rank rank) const {
    return records_.at(order_->ticket_at(rank));
  }
  void admit(const wallet::RecordView& record, bool is_kept_back);
  std::optional<wallet::Ticket> draw_awaited_by(wallet::Ticket pay) const;
  bool ends_after_its_draw(wallet::Ticket pay) const;
  void share_reserve();
  bool is_releasing_to(MemberId bank) const;
  void list_overtakers(plan::JobId job);
  void confirm(const plan::Job& job);
  wallet::Review review_on_lines(wallet::Draft::Id draft);
  bool has_recalled(wallet::Draft::Id draft);
  void send_back_recalled();
  void move_notes(ledger::Position position, const Effects& effects);
  void add_note(const plan::Piece& piece);
  void withdraw_unpaid_draws();
  void save_rulings();
  void save_places();
  wallet::Draft draft_of(const plan::Job& job, const wallet::SealView& head);
  std::optional<LedgerRequest> payment_with(wallet::Ticket draw) const;
  void tidy_later();
  void enter_unasked(size_t slices_left);

  wallet::Host* host_ = nullptr;
  notes::ViewingKey viewing_key_;
  std::optional<Holdings> holdings_;
  mutable std::optional<LineBook> book_;  // It begins at the first look that knows the member.
  mutable std::vector<wallet::HistoryEntry> old_dealings_;  // Until then.
  std::optional<EntryOrder> order_;  // The planner knows each request by its rank.
  std::optional<Pairs> pairs_;
  std::optional<std::vector<wallet::RecordView>> unpaired_;  // What `enter_pairs` has entered.
  std::optional<StopGate> stop_gate_;
  std::optional<Admission> admission_;
  std::optional<Overtakers> overtakers_;
  std::optional<Places> places_;
  // For each draft that has any: its requests that must fit their lines, and whether the wallet has
  // read all that had committed when the draft was made.
  struct LineCheck {
    std::vector<wallet::Ticket> tickets;
    bool is_confirmed = false;
  };
  std::map<wallet::Draft::Id, std::shared_ptr<LineCheck>> line_checks_;
  // The requests of each draft that has not been sent, sorted.
  std::map<wallet::Draft::Id, std::vector<wallet::Ticket>> unsent_;
  std::map<wallet::Ticket, plan::JobId> job_of_payment_;  // Of those that go with their draws.
  std::set<wallet::Ticket> releases_;
  // Released notes with room to be returned. In a freeze, a return has to spend that very note.
  std::map<ledger::Position, plan::Piece> released_;
  absl::btree_map<wallet::Ticket, wallet::RecordView> records_;
  // The planner judges lazily, so even a look at it may change it.
  mutable plan::Planner planner_;
  mutable State::Ptr judged_under_;
  bool is_time_to_tidy_ = false;
  Lifetime lifetime_;
};

}  // namespace pledger::pool
