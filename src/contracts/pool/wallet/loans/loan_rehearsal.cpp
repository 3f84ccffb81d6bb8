// A correction of format 3 books later paybacks again as release 0.6 does, which can put one on a
// loan that was not paid out on its day. The borrower may run that release, so the rule must stay.
// The bank therefore tries each correction out first, and refuses one that would do so.
#include <fmt/format.h>

#include "contracts/pool/wallet/loans/lending.h"
#include "wallet/store/scratch_store.h"

namespace pledger::pool {

// A payback that was on such a loan already, or that no other loan could take, does not count.
void LoanBook::note_if_misplaced(const Posting& payback, uint64_t now_ms, const Draft& draft) {
  const auto has_come_too_early = [&](const auto& change) {
    const Loan& loan = change.second.after;
    return std::ranges::any_of(loan.instalments, [&](const Instalment& one) {
      return one.step == payback.step && one.booked_ms == now_ms &&
             one.value_date < loan.value_date;
    });
  };
  if (std::ranges::none_of(draft.changes, has_come_too_early)) return;
  Draft right{.goes_by_value_dates = true};
  allot(payback, now_ms, right);
  if (right.changes != draft.changes) *misplaced_ = payback.ref;
}

std::optional<LoanBook::Misplacement> LoanBook::rehearse(Loop& loop, std::vector<Coming> coming,
                                                         Amount paid_out, uint64_t now_ms) const {
  const Account account = coming.at(0).posting.account;
  wallet::ScratchStore scratch(loop, store_);
  LoanBook trial(scratch.store(), /*effort_at_once=*/SIZE_MAX);
  trial.open_.copy_line(open_, account);
  std::string misplaced;
  trial.misplaced_ = &misplaced;
  Place step{UINT64_MAX / 2};
  const auto post = [&](Posting posting) {
    ++step.position;
    posting.step = step;
    posting.unix_time_ms = ++now_ms;  // So that each correction's instalments can be told apart.
    if (posting.kind == Posting::payback) posting.id = step;
    posting.after.paid_out = paid_out += posting.change_of_paid_out();
    trial.postings_.put(posting);
    trial.take_up(std::move(posting));
  };
  for (size_t index = 0; index < coming.size(); ++index) {
    misplaced.clear();
    post(coming[index].posting);
    if (!coming[index].may_be_refused) continue;
    // The wallet will reverse by itself each credit that this takes away.
    for (const auto& [id, due] : std::map(trial.credits_.all())) {
      if (due.ref_to_reverse.empty() || !trial.credits_.all().contains(id)) continue;
      post({.account = account,
            .kind = Posting::reversal,
            .amount = due.settlement.principal,
            .id = id});
    }
    if (!misplaced.empty()) return Misplacement{index, misplaced};
  }
  return std::nullopt;
}

std::optional<Posting> Lending::as_next_posting(const LedgerRequest& request) const {
  const Details details = unpack_details(request.details).value();
  const auto about = [&](Posting::Kind kind, std::optional<Place> id) {
    return Posting{.account = {true, request.to.value()},
                   .kind = kind,
                   .amount = request.amount,
                   .id = id,
                   .details = request.details};
  };
  if (request.operation == Operation::pay) return as_next_payback(request, now_ms());
  if (request.operation == Operation::extend) return about(Posting::extension, details.loan);
  if (request.operation == Operation::reverse) return about(Posting::reversal, details.payback);
  if (request.operation == Operation::cancel)
    return about(Posting::cancellation, parse_place(request.ref));
  return as_next_payout(request);
}

std::set<size_t> Lending::misplacing(MemberId borrower, std::span<const Next> requests) const {
  constexpr size_t kMostRemembered = 1'024;
  std::set<size_t> found;
  for (;;) {
    std::vector<LoanBook::Coming> coming;
    std::vector<size_t> indexes;
    for (size_t index = 0; index < requests.size(); ++index) {
      const auto& [request, may_be_refused] = requests[index];
      if (request.to != borrower || found.contains(index)) continue;
      if (std::optional<Posting> posting = as_next_posting(request)) {
        coming.push_back({std::move(*posting), may_be_refused});
        indexes.push_back(index);
      }
    }
    if (std::ranges::none_of(coming, &LoanBook::Coming::may_be_refused)) return found;
    const auto first = loans_.rehearse(host_.loop(), std::move(coming),
                                       lines_.lent_to(borrower).paid_out, now_ms());
    if (!first) return found;
    found.insert(indexes[first->index]);
    if (paybacks_in_the_way_.size() == kMostRemembered) paybacks_in_the_way_.clear();
    paybacks_in_the_way_[requests[indexes[first->index]].request.ref] = first->payback;
  }
}

std::string Lending::advice_on_correction(const std::string& ref) const {
  if (states_shares()) return "";
  const auto found = paybacks_in_the_way_.find(ref);
  if (found == paybacks_in_the_way_.end()) return "";
  return fmt::format(" The payback {} would move. Reverse it, try this again, and book it afresh.",
                     found->second);
}

}  // namespace pledger::pool
