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
  return !commits_anyway(*offer.want, offer.outcome);
}

bool UnreadMail::may_change(const plan::Job& job) const {
  return is_unread() && std::ranges::any_of(job.items, [this](const plan::Job::Item& item) {
           const judging::Want& want = judge_.entry_of(item.rank).want;
           const bool is_a_duty = open_.at(item.rank)->state().clerk == wallet::kWalletsOwnName;
           return !want.ruling && !is_a_duty && !commits_anyway(want, item.outcome);
         });
}

bool UnreadMail::commits_anyway(const judging::Want& want, Outcome outcome) const {
  const Operation operation = want.request.operation;
  return outcome == Outcome::committed && leaves_room_ &&
         (operation == Operation::draw || (operation == Operation::repay && leaves_cash_));
}

}  // namespace pledger::pool
