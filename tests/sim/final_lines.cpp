#include "sim/final_lines.h"

#include <algorithm>
#include <ranges>

namespace pledger::sim {

using pool::Operation;

Lines::Lines(const Founding& founding, Report& report) : report_(&report) {
  for (const auto& [lender, borrower, limit] : founding.opening_lines) {
    lines_[lender][borrower].limit = limit;
  }
}

void Lines::apply(MemberId from, const pool::LedgerRequest& request, const pool::Place& place) {
  const MemberId to = request.to.value();
  Line& lent = lines_[from][to];
  if (request.operation == Operation::grant) {
    lent.limit += request.amount;
  } else if (request.operation == Operation::release) {
    release(from, request, place.position);
  } else if (request.operation == Operation::return_release) {
    return_release(from, request);
  } else if (request.operation == Operation::pay) {
    pay(from, request, place);
  } else if (answers_a_payment(request.operation)) {
    answer(from, request);
  } else if (request.operation == Operation::cut) {
    const Amount amount = std::min(request.amount, lent.limit - lent.cut);
    lent.cut += amount;
    unreleased_[from][to] += amount;
    object_beyond(from, to, lent.limit - lent.cut - lent.paid_out);
    ++(*report_)[Count::cuts];
  } else if (request.operation == Operation::write_off) {
    book({.lender = from, .borrower = to, .written_off = request.amount});
    ++(*report_)[Count::write_offs];
  } else if (request.operation == Operation::cancel) {
    cancel(from, request);
  } else {
    PLEDGER_CHECK(request.operation == Operation::stop || request.operation == Operation::resume);
    lent.is_stopped = request.operation == Operation::stop;
    if (lent.is_stopped) object_beyond(from, to, {});
    (*report_)[Count::stops] += lent.is_stopped;
  }
}

void Lines::release(MemberId borrower, const pool::LedgerRequest& request,
                    ledger::Position position) {
  const MemberId bank = request.to.value();
  Line& line = lines_[bank][borrower];
  const Amount kept = std::min(request.amount, line.releasable());
  line.limit -= kept;
  line.cut -= std::min(line.cut, kept);
  if (kept < request.amount) {
    excesses_.try_emplace(position, Excess{bank, borrower}).first->second.amount +=
        request.amount - kept;
  }
  if (!releases_a_cut(request)) return;
  report_->require((unreleased_[bank][borrower] -= kept) >= Amount{}, Promise::lines_hold,
                   "a wallet released more than was ever cut");
}

void Lines::return_release(MemberId bank, const pool::LedgerRequest& request) {
  const auto due = excesses_.extract(pool::parse_place(request.ref).value().position);
  report_->require(due && due.mapped().bank == bank && due.mapped().borrower == request.to &&
                       due.mapped().amount == request.amount,
                   Promise::lines_hold, "a bank returned room twice, or not what it had to");
}

void Lines::pay(MemberId from, const pool::LedgerRequest& request, const pool::Place& place) {
  const MemberId to = request.to.value();
  if (to >= kBanks) return book({from, to, -request.amount});
  Line& line = lines_[to][from];
  const bool fits =
      !line.is_stopped && request.amount <= line.limit - line.cut - line.paid_out - line.awaiting;
  if (fits) line.awaiting += request.amount;
  undecided_[place] = {to, from, request.amount, fits, !fits};
}

void Lines::answer(MemberId bank, const pool::LedgerRequest& request) {
  const auto found = undecided_.extract(pool::parse_place(request.ref).value());
  const bool accepts = request.operation == Operation::accept;
  const bool fits = found && found.mapped().bank == bank && found.mapped().borrower == request.to &&
                    (accepts || found.mapped().amount == request.amount);
  report_->require(fits, Promise::exactly_once, "a bank answered a payment twice, or one not its");
  if (!fits) return;
  const Payment& payment = found.mapped();
  Line& line = lines_[bank][payment.borrower];
  if (payment.was_within_line) line.awaiting -= payment.amount;
  ++(*report_)[accepts ? Count::acceptances : Count::returns];
  if (!accepts) return;
  book({bank, payment.borrower, payment.amount, {}, found.key()});
  if (payment.borrower < kBanks) book({payment.borrower, bank, -payment.amount, {}, found.key()});
  if (payment.must_go_back) accepted_late_.emplace(found.key(), payment);
  report_->require(payment.was_within_line && line.paid_out <= line.limit, Promise::lines_hold,
                   "a bank paid out beyond a line");
}

// The lines are booked again without the acceptance.
void Lines::cancel(MemberId bank, const pool::LedgerRequest& request) {
  const auto found = accepted_late_.extract(pool::parse_place(request.ref).value());
  const MemberId borrower = request.to.value();
  const bool fits = found && found.mapped().bank == bank && found.mapped().borrower == borrower &&
                    found.mapped().amount == request.amount;
  report_->require(fits, Promise::exactly_once,
                   "a bank cancelled an acceptance twice, or one that was in time");
  if (!fits) return;
  ++(*report_)[Count::cancellations];
  for (Line& line : lines_ | std::views::join) line.paid_out = line.written_off = {};
  for (const Entry& entry : std::exchange(entries_, {})) {
    if (entry.accepted != found.key()) book(entry);
  }
  if (borrower >= kBanks) return;
  const Line& back = lines_[borrower][bank];
  object_beyond(borrower, bank, back.limit - back.cut - back.paid_out);
}

void Lines::book(const Entry& entry) {
  entries_.push_back(entry);
  Line& line = lines_[entry.lender][entry.borrower];
  line.paid_out += entry.paid_out;
  line.written_off =
      std::min(line.written_off + entry.written_off, std::max(Amount{}, line.paid_out));
}

void Lines::object_beyond(MemberId bank, MemberId borrower, Amount allowed) {
  for (auto& [place, payment] : undecided_) {
    if (payment.bank != bank || payment.borrower != borrower || payment.must_go_back) continue;
    payment.must_go_back = payment.amount > allowed;
    if (!payment.must_go_back) allowed -= payment.amount;
  }
}

pool::Balances Lines::reserved_by(MemberId bank) const {
  pool::Balances reserved;
  for (const auto& [place, payment] : undecided_) {
    if (payment.bank == bank) reserved.cash += payment.amount;
  }
  for (const auto& [position, excess] : excesses_) {
    if (excess.bank == bank) reserved.room += excess.amount;
  }
  return reserved;
}

Amount Lines::cut_from(MemberId borrower) const {
  Amount sum;
  for (const auto& lent : lines_) sum += lent[borrower].kept_for_cut();
  return sum;
}

bool Lines::is_beyond(MemberId bank, const pool::LedgerRequest& request) const {
  const Line& line = of(bank, request.to.value());
  if (request.operation == Operation::cut) return request.amount > line.limit - line.cut;
  if (request.operation == Operation::write_off) {
    return request.amount > line.paid_out - line.written_off;
  }
  const auto payment = undecided_.find(pool::parse_place(request.ref).value());
  return payment == undecided_.end() || payment->second.must_go_back;
}

bool Lines::has_due(MemberId member, const pool::Balances& held) const {
  const auto can_return_cash = [&](const auto& entry) {
    const Payment& payment = entry.second;
    return payment.bank == member && payment.must_go_back && payment.amount <= held.cash;
  };
  const auto can_return_room = [&](const auto& entry) {
    return entry.second.bank == member && entry.second.amount <= held.room;
  };
  const auto can_release = [&](const auto& lent) {
    const Line& line = lent[member];
    return line.cut > Amount{} && line.cut <= std::min(line.releasable(), held.room);
  };
  return std::ranges::any_of(undecided_, can_return_cash) ||
         std::ranges::any_of(excesses_, can_return_room) ||
         std::ranges::any_of(lines_, can_release);
}

}  // namespace pledger::sim
