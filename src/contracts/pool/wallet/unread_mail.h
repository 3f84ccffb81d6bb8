// Tells the planner which requests must wait for a light wallet's mail.
#pragma once

#include "contracts/pool/wallet/open_requests.h"

namespace pledger::pool {

class UnreadMail final : public plan::Mail {
 public:
  UnreadMail(wallet::Host& host, judging::Judge& judge, const OpenRequests& open)
      : host_(host), judge_(judge), open_(open) {}

  // The judge must have the request.
  void on_entered(const wallet::RequestRecord& record);

  bool is_unread() const override { return host_.awaits_mail(); }
  bool holds_up(wallet::Rank rank) const override;

 private:
  wallet::Host& host_;
  judging::Judge& judge_;
  const OpenRequests& open_;
  Lifetime lifetime_;
};

}  // namespace pledger::pool
