// What a request of the pool must pass before it is planned, apart from the member's balances.
//
// A request on a line takes its turn there: see LineQueue. An acceptance, a cut, a write-off and
// the draw of a draw-and-pay must also fit the line. They are planned as soon as they seem to, so
// that proving hides the wait for a quorum, and are judged again before their transaction is sent.
//
// A payment waits for its draw, and is withdrawn if the draw fails. Its draw is the one that it was
// paired with or, for a single payment, a pending one of the same reference and amount.
#pragma once

#include "contracts/pool/wallet/line_queue.h"
#include "wallet/contract.h"

namespace pledger::pool {

class Admission {
 public:
  // Gets each request when it is entered, and again whenever it may be planned or gets a ruling.
  // One that `is_kept_back` may not be planned yet, but the rows after it in its file must know of
  // it.
  using Admit = Callback<const wallet::RecordView&, bool /*is_kept_back*/>;

  Admission(wallet::Host& host, const LineBook& book, Admit admit)
      : host_(host), book_(book), admit_(std::move(admit)) {}
  Result<> load();

  // As Engine::pair.
  void pair(const wallet::Request& pay);
  // One that `was_sent` before a restart has had its turn.
  void on_entered(const wallet::RecordView& record, bool was_sent = false);
  void on_settled(const wallet::RequestRecord& record);
  // The book has changed, so requests that wait may have their turn.
  void on_book_changed() { outdated_ = with_waiting_; }
  // Lets through or refuses the waiting requests whose turn has come. Call it before planning.
  void advance();
  // Withdraws an answer to this payment or release that awaits approval, if there is one.
  void withdraw_held_answer(const std::string& id);

  // Whether a request that was let through must still fit its line when it is sent.
  bool must_fit(wallet::Ticket ticket) const;
  // The refusal that such a request has earned since. It is certain once the wallet has read all
  // that had committed when the request was let through.
  std::optional<Outcome> refusal_of(wallet::Ticket ticket) const;
  // The request must be in no job.
  void refuse(const wallet::RecordView& record, Outcome outcome);

  // The sum of the payments to a member that are in no seal yet.
  Amount paying(MemberId to) const;
  // Whether a stop or resumption after `ticket`, which is in no seal yet, reverses this one.
  bool is_reversed(const LedgerRequest& request, wallet::Ticket ticket) const;

 private:
  using Stage = LineQueue::Stage;
  // How much of the ledger the wallet has read since it found a reason to refuse a request.
  enum class Doubt : uint8_t { none, asked, confirmed };
  struct Queued {
    wallet::RecordView record;
    MemberId other = 0;
    Doubt doubt = Doubt::none;
  };

  std::optional<MemberId> paired_bank(const wallet::Request& request) const;
  void forget_pair_unless_pending(const std::string& ref);
  void withdraw_held_draw(const wallet::RequestRecord& pay);
  bool waits_for_draw(const wallet::RecordView& pay);
  void set_stage(wallet::Ticket ticket, Stage stage);
  void take_turn(wallet::Ticket ticket);
  void dequeue(wallet::Ticket ticket);

  wallet::Host& host_;
  const LineBook& book_;
  Admit admit_;
  std::map<std::string, wallet::Request> pairs_;  // Payments by reference, until they are sealed.
  std::map<wallet::Ticket, wallet::RecordView> behind_draws_;  // By the draw's ticket.
  std::map<wallet::Ticket, Queued> queued_;
  std::map<MemberId, LineQueue> queues_;
  std::set<MemberId> with_waiting_;  // Queues that may have a request waiting.
  std::set<MemberId> outdated_;      // Those of them for `advance` to look at.
  Lifetime lifetime_;
};

}  // namespace pledger::pool
