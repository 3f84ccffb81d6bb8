// Later paybacks might have gone to other loans but for a mistake. So a correction turns its line
// back to the mistake, and books again all that still stands. That is done a posting at a time, so
// it can stop anywhere, and go on in a later slice or after a restart. All of it counts as booked
// at the correction's time, so a report of any earlier time is right meanwhile.
#include "contracts/pool/wallet/loans/loan_book.h"

namespace pledger::pool {
namespace {

constexpr size_t kEffortOfALoan = 8;  // Reading a posting is 1.

void undo_instalments(Loan& loan, const Place& step, uint64_t now_ms) {
  for (Instalment& one : loan.instalments) {
    if (one.step == step && !one.undone_ms) one.undone_ms = now_ms;
  }
}

}  // namespace

Result<> LoanBook::load_backlogs() {
  return store_.list_as<Backlog>(kBacklogsTable).map([this](const std::vector<Backlog>& saved) {
    for (const Backlog& backlog : saved) put_off(backlog);
  });
}

Result<> LoanBook::finish_backlog(const Account& account) {
  for (auto earlier = backlogs_.extract(account); earlier;) {
    const Result<bool> is_done = work_on(earlier.mapped());
    PLEDGER_TRY(is_done);
    if (*is_done) break;
  }
  store_.erase(kBacklogsTable, prefix_of(account));
  return {};
}

// What is written off on such a line follows from its loans, so those may never be behind it.
std::optional<CreditLine> LoanBook::apply(Posting posting) {
  write_offs_.note_if_named(posting);
  const Account account = posting.account;
  const Bytes its_key = Postings::key(account, posting.step);
  take_up(std::move(posting));
  if (!write_offs_.has_named_any(account) || !finish_backlog(account)) return std::nullopt;
  const auto booked = store_.get_as<Posting>(Postings::kTable, its_key).value_or(std::nullopt);
  return booked ? std::optional(booked->after) : std::nullopt;
}

void LoanBook::take_up(Posting posting) {
  if (const auto found = backlogs_.find(posting.account); found != backlogs_.end()) {
    found->second.end = step_after(posting.step);
    return store_.put(kBacklogsTable, prefix_of(posting.account), encode(found->second));
  }
  Backlog backlog{posting.account, posting.step, step_after(posting.step)};
  go_forward(backlog, std::move(posting));
  if (!work_on(backlog).value_or(false)) put_off(backlog);
}

// After a read that fails the store saves nothing more, and the next start tries again.
void LoanBook::put_off(const Backlog& backlog) {
  const Account account = backlog.account;
  backlogs_[account] = backlog;
  store_.put(kBacklogsTable, prefix_of(account), encode(backlog));
  store_.in_next_slice(lifetime_.guard([this, account] {
    const auto found = backlogs_.find(account);
    if (found == backlogs_.end()) return;
    const Result<bool> is_done = work_on(found->second);
    if (!is_done) return;
    if (!*is_done) return put_off(found->second);
    backlogs_.erase(found);
    store_.erase(kBacklogsTable, prefix_of(account));
  }));
}

Result<bool> LoanBook::work_on(Backlog& backlog) {
  const auto key_of = [&](const Place& step) { return Postings::key(backlog.account, step); };
  const auto is_turning_back = [&] { return backlog.mending && backlog.mending->is_turning_back; };
  size_t effort = 0;
  while (backlog.mending || backlog.next != backlog.end) {
    if (effort >= effort_at_once_) return false;
    const wallet::KeyRange keys =
        is_turning_back() ? wallet::KeyRange{key_of({backlog.mending->mistakes.front().position -
                                                     backlog.mending->overtaken_by}),
                                             key_of(backlog.next), true}
                          : wallet::KeyRange{key_of(backlog.next), key_of(backlog.end)};
    auto postings = postings_.read(keys, Slicer::kRows);
    PLEDGER_TRY(postings);
    if (postings->empty() && !keys.is_backward) return fail(wallet::damaged_store());
    if (postings->empty()) backlog.mending->is_turning_back = false;
    for (Posting& posting : *postings) {
      const uint64_t saved_before = loans_saved_;
      keys.is_backward ? turn_back(backlog, posting) : go_forward(backlog, std::move(posting));
      effort += 1 + kEffortOfALoan * (loans_saved_ - saved_before);
      if (effort >= effort_at_once_ || is_turning_back() != keys.is_backward) break;
    }
  }
  return true;
}

void LoanBook::turn_back(Backlog& backlog, const Posting& posting) {
  Mending& mending = backlog.mending.value();
  const Booking at{posting.step, mending.now_ms};
  backlog.next = posting.step;
  if (posting.is_correction()) return mending.mistakes.push_back(posting.id.value());
  if (posting.kind == Posting::extension || posting.kind == Posting::repricing) {
    for (const Place& id : posting.id ? std::vector{*posting.id} : posting.loans)
      revise(posting.account, id, {step_after(at.step), at.now_ms}, at.step, [](Loan&) {});
    return;
  }
  if (!mending.passes_over(posting)) mending.paid_out -= posting.change_of_paid_out();
  if (posting.kind == Posting::payback && posting.id) credits_.erase(*posting.id);
  const bool is_cancelled =
      posting.kind == Posting::payout && posting.id == mending.mistakes.front();
  const auto undo = [&](Loan& loan) {
    undo_instalments(loan, at.step, at.now_ms);
    if (is_cancelled) loan.cancelled_ms = at.now_ms;
  };
  for (const Place& id : posting.loans) revise(posting.account, id, at, at.step, undo);
  const bool may_be_set_off = mending.paid_out < mending.amount;  // With the mistake, or without.
  if (is_cancelled || (posting.kind == Posting::payout && may_be_set_off))
    revise(posting.account, posting.id.value(), at, at.step, undo);
}

void LoanBook::go_forward(Backlog& backlog, Posting posting) {
  const Amount change = posting.change_of_paid_out();
  backlog.next = step_after(posting.step);
  if (!backlog.mending && posting.is_correction()) {
    backlog.next = posting.step;
    backlog.mending = Mending{posting.step,
                              posting.unix_time_ms,
                              posting.amount,
                              posting.after.paid_out,
                              {posting.id.value()}};
    backlog.mending->overtaken_by = unpack_details(posting.details).value().overtaken_by;
    backlog.mending->goes_by_value_dates = posting.goes_by_value_dates;
  } else if (!backlog.mending) {
    if (posting.kind == Posting::payout) pay_out(posting);
    book(posting, posting.after.paid_out - change);
    spread_write_offs(posting);
  } else if (Mending& mending = *backlog.mending; posting.step == mending.correction) {
    backlog.mending.reset();
    spread_write_offs(posting);
  } else if (!mending.passes_over(posting)) {
    book(posting, std::exchange(mending.paid_out, mending.paid_out + change), &mending);
  }
  // That of `book_again` has no posting of its own.
  if (backlog.mending && backlog.mending->mistakes.front().index == UINT8_MAX &&
      backlog.next == backlog.mending->correction) {
    backlog.mending.reset();
  }
}

// A correction has the id of its mistake.
bool Mending::passes_over(const Posting& posting) const {
  return posting.kind != Posting::extension && posting.id &&
         std::ranges::find(mistakes, *posting.id) != mistakes.end();
}

}  // namespace pledger::pool
