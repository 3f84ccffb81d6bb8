// Tells the planner which requests must wait for a light wallet's mail.
#pragma once

#include "contracts/pool/wallet/line_book.h"
#include "contracts/pool/wallet/open_requests.h"

namespace pledger::pool {

// A request waits for the rows that came before it, unless it is a draw or a repayment that commits
// whatever their watermarks leave open.
class UnreadMail final : public plan::Mail {
 public:
  UnreadMail(wallet::Host& host, const judging::Judge& judge, const OpenRequests& open)
      : host_(host), judge_(judge), open_(open) {}

  // Call it before the planner chooses a job.
  void weigh(const LineBook& book, const plan::Planner& planner);
  bool may_cut_open_requests() const;

  bool is_unread() const override { return host_.awaits_mail(); }
  bool holds_up(const judging::Run::Offer& offer) const override;

 private:
  wallet::Host& host_;
  const judging::Judge& judge_;
  const OpenRequests& open_;
  bool leaves_room_ = false;  // For every open request.
  bool leaves_cash_ = false;
  bool leaves_lines_ = false;
};

}  // namespace pledger::pool
