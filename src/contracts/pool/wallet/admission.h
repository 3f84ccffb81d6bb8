// What a request of the pool must pass before it is planned, apart from the member's balances.
//
// An acceptance, a cut or a write-off must fit its line. A single payment that is entered behind a
// draw of the same reference and amount waits for that draw, and is withdrawn if the draw fails.
#pragma once

#include "contracts/pool/wallet/line_book.h"
#include "wallet/contract.h"

namespace pledger::pool {

class Admission {
 public:
  // `admit` gets each request once it may be planned, and again after an approval or a ruling.
  Admission(wallet::Host& host, const LineBook& book, Callback<const wallet::RecordView&> admit)
      : host_(host), book_(book), admit_(std::move(admit)) {}

  void on_entered(const wallet::RecordView& record);
  void on_settled(const wallet::RequestRecord& record);
  // Withdraws an answer to this payment or release that awaits approval, if there is one.
  void withdraw_held_answer(const std::string& id);
  // Whether a stop or resumption after `ticket`, which is in no seal yet, reverses this one.
  bool is_reversed(const Request& request, wallet::Ticket ticket) const;

 private:
  bool waits_for_draw(const wallet::RecordView& pay);
  std::optional<Outcome> refusal_of(const wallet::RequestRecord& record) const;
  void judge(const wallet::RecordView& record, bool is_confirmed);
  void refuse(const wallet::RecordView& record, Outcome outcome);

  wallet::Host& host_;
  const LineBook& book_;
  Callback<const wallet::RecordView&> admit_;
  std::map<wallet::Ticket, wallet::RecordView> behind_draws_;  // By the draw's ticket.
  // The unsettled grants, stops, cuts and write-offs, by borrower and ticket.
  std::map<MemberId, std::map<wallet::Ticket, wallet::RecordView>> on_lines_;
  Lifetime lifetime_;
};

}  // namespace pledger::pool
