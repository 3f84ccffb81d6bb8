#include "contracts/pool/wallet/unread_mail.h"

namespace pledger::pool {

// A bank can call back only what it granted, and a grant that is unread brings its own room. A
// payback may free more of an earlier cut, which is then reserved too.
void UnreadMail::weigh(const LineBook& book, const plan::Planner& planner) {
  const auto cuts = is_unread() ? host_.follower().unread_cuts() : std::nullopt;
  leaves_room_ = leaves_cash_ = leaves_lines_ = cuts.has_value();
  if (!cuts) return;
  judging::Cents lost = 0;
  for (const auto& [bank, most] : *cuts) {
    const CreditLine line = book.borrowed_from(bank);
    lost += (std::min(line.limit, line.cut + most) - line.reserved()).cents;
    if (line == CreditLine{}) continue;
    leaves_cash_ &= most < notes::kMaxAmount;
    leaves_lines_ &= most == Amount{};
  }
  const judging::Cents left =
      (planner.least_room() - book.reserve().room).cents - judge_.docket().totals().amounts;
  leaves_room_ = lost == 0 || lost <= left;
}

bool UnreadMail::may_cut_open_requests() const {
  return !leaves_room_ || (!leaves_lines_ && judge_.docket().waiting(Operation::pay) > 0);
}

bool UnreadMail::holds_up(const judging::Run::Offer& offer) const {
  if (!is_unread() || open_.at(offer.want->rank)->mail_end <= host_.follower().head()->header.end)
    return false;
  const Operation operation = offer.want->request.operation;
  const bool may_pass =
      operation == Operation::draw || (operation == Operation::repay && leaves_cash_);
  return !may_pass || !leaves_room_ || offer.outcome != Outcome::committed;
}

}  // namespace pledger::pool
