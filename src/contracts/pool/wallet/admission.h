// What a request of the pool must pass before it is planned, apart from the member's balances.
//
// A request on a line takes its turn there: see LineQueue. An acceptance, a cut, a write-off and
// the draw of a draw-and-pay must also fit the line. They are planned as soon as they seem to, so
// that proving hides the wait for a quorum, and are judged again before their transaction is sent.
//
// Draws that fitted their line together may cease to. The newest that are unsent are then recalled,
// and take their turn again. What an earlier run may have sent counts as unsent here, since the
// wallet would otherwise send it again, past the end of the line.
//
// A payment goes with the draw that Pairs links it to or after it, and is withdrawn if that fails.
// A draw that was entered for a payment is withdrawn if that fails before the draw has been sent.
#pragma once

#include "contracts/pool/wallet/line_queue.h"
#include "contracts/pool/wallet/pairs.h"
#include "contracts/pool/wallet/plan/planner.h"
#include "contracts/pool/wallet/stop_gate.h"

namespace pledger::pool {

class Admission {
 public:
  // Gets each request when it is entered, and again whenever it may be planned or gets a ruling.
  // One that `is_kept_back` may not be planned yet, but the rows after it in its file must know of
  // it.
  using Admit = Callback<const wallet::RecordView&, bool /*is_kept_back*/>;

  Admission(wallet::Host& host, const LineBook& book, const EntryOrder& order, Pairs& pairs,
            StopGate& stop_gate, const plan::Planner& planner, Admit admit)
      : host_(host),
        book_(book),
        order_(order),
        pairs_(pairs),
        stop_gate_(stop_gate),
        planner_(planner),
        admit_(std::move(admit)) {}

  // One that `was_sent` before a restart, or was ahead of such a one, has had its turn.
  void on_entered(const wallet::RecordView& record, bool was_sent = false);
  void on_settled(const wallet::RequestRecord& record);
  // The book has changed, so requests that wait may have their turn.
  void on_book_changed() { outdated_ = with_waiting_; }
  // Call it now and then, since a claim ceases to be ending if its transaction is dropped.
  void recheck_later_claims() { outdated_.merge(std::exchange(behind_later_claims_, {})); }
  // Lets through or refuses the waiting requests whose turn has come. Call it before planning.
  void advance();
  // Ends an answer that would keep the wallet from returning its payment. It must be in no job.
  void make_way_for_return(const wallet::RecordView& answer);

  // Whether a request that was let through must still fit its line when it is sent.
  bool must_fit(wallet::Ticket ticket) const;
  // The refusal that such a request has earned since. It is certain once the wallet has read all
  // that had committed when the request was let through.
  std::optional<Outcome> refusal_of(wallet::Ticket ticket) const;
  // Recalls what no longer fits the lines of these requests, as far as it `is_unsent`.
  void recall_excess(std::span<const wallet::Ticket> tickets,
                     absl::FunctionRef<bool(wallet::Ticket)> is_unsent);
  // No transaction that has one of these may be sent.
  const std::set<wallet::Ticket>& recalled() const { return recalled_; }
  // Makes a request that was let through wait again. It must be in no job.
  void send_back(wallet::Ticket ticket);
  // The request must be in no job.
  void refuse(const wallet::RecordView& record, Outcome outcome);

  // See LineQueue::claim_before. The request need not be on a line.
  std::optional<wallet::Ticket> claim_before(wallet::Ticket ticket) const;
  plan::Cash cash_of(wallet::Ticket ticket) const;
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
    Rank rank = 0;  // Its key in the queue.
    Instant at_stage_since;
    bool keeps_turn = false;  // Its draw has committed, so it is never recalled.
    Doubt doubt = Doubt::none;
  };

  std::optional<MemberId> bank_of(wallet::Ticket draw) const;
  bool is_paid(const Pairs::Link& link, const wallet::RequestState& pay) const;
  void withdraw_draw(const Pairs::Link& link);
  bool is_queued_and_approved(wallet::Ticket ticket) const;
  LineQueue::Turn turn_of(const LineQueue& queue, Rank rank) const;
  void set_stage(wallet::Ticket ticket, Stage stage);
  void resume_switches();
  void take_turn(wallet::Ticket ticket);
  void dequeue(wallet::Ticket ticket);

  wallet::Host& host_;
  const LineBook& book_;
  const EntryOrder& order_;
  Pairs& pairs_;
  StopGate& stop_gate_;
  const plan::Planner& planner_;
  Admit admit_;
  std::map<wallet::Ticket, Queued> queued_;
  std::map<MemberId, LineQueue> queues_;
  std::set<MemberId> with_waiting_;  // Queues that may have a request waiting.
  std::set<MemberId> outdated_;      // Those of them for `advance` to look at.
  // Those where a request has waited for later claims since `recheck_later_claims`.
  std::set<MemberId> behind_later_claims_;
  std::set<wallet::Ticket> recalled_;
  bool has_resumed_ = false;
  Lifetime lifetime_;
};

}  // namespace pledger::pool
