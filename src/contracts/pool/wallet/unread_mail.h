// Tells the planner which requests must wait for a light wallet's mail.
#pragma once

#include "contracts/pool/wallet/line_book.h"
#include "contracts/pool/wallet/open_requests.h"

namespace pledger::pool {

// A request waits for the rows that came before it, unless it is a draw or a repayment that commits
// whatever their watermarks leave open. The wallet may have known of none of those rows at its
// entry, as in an outage. So any other also waits for a position that a quorum has confirmed since.
class UnreadMail final : public plan::Mail {
 public:
  UnreadMail(wallet::Host& host, judging::Judge& judge, const OpenRequests& open)
      : host_(host), judge_(judge), open_(open) {}

  // Call it before the planner chooses a job.
  void weigh(const LineBook& book, const plan::Planner& planner);
  bool may_cut_open_requests() const;
  // Whether the job must not leave before the wallet has read up to such a position.
  bool may_change(const plan::Job& job) const;

  bool is_unread() const override { return host_.awaits_mail(); }
  bool holds_up(const judging::Run::Offer& offer) const override;

 private:
  bool commits_anyway(const judging::Want& want, Outcome outcome) const;

  wallet::Host& host_;
  judging::Judge& judge_;
  const OpenRequests& open_;
  bool leaves_room_ = false;  // For every open request.
  bool leaves_cash_ = false;
  bool leaves_lines_ = false;
};

}  // namespace pledger::pool
