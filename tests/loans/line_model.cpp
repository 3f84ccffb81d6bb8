#include "loans/line_model.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace pledger::loan_sim {
namespace {

int64_t above_zero(int64_t cents) { return std::max<int64_t>(0, cents); }

int64_t take(int64_t& left, int64_t most) {
  const int64_t taken = std::min(left, above_zero(most));
  left -= taken;
  return taken;
}

bool came_after(const Loan& loan, int day, bool is_of_format4) {
  if (is_of_format4) return loan.value_date > std::min(day, loan.terms.today);
  return loan.value_date > day && (loan.goes_by_its_value_date || loan.terms.today > day);
}

int64_t fee_of(const Loan& loan) { return (loan.amount * loan.terms.fee + 50) / 100; }

int64_t day_by_day(const Loan& loan, int end) {
  int64_t sum = 0;
  for (int day = loan.value_date; day < end; ++day) {
    int64_t rate = loan.terms.rate;
    for (const auto& [from, later] : loan.rates) rate = from <= day ? later : rate;
    sum += (loan.amount - loan.paid(day).principal) *
           (rate + (day >= loan.due ? loan.terms.late_margin : 0));
  }
  return (sum + 18'000) / 36'000;
}

// Every line here has a rate, but some have no fee.
int64_t balance(const Loan& loan, int64_t interest) {
  const Parts paid = loan.paid();
  return loan.amount + interest + (loan.terms.fee > 0 ? fee_of(loan) : paid.fees) - paid.sum() +
         loan.lapsed(interest).interest + (loan.terms.fee > 0 ? loan.lapsed(interest).fees : 0);
}

Parts owed_on(const Loan& loan, int day, const Payback& payback) {
  if (loan.is_covered()) return {};
  return loan.due_on(day, payback.is_wire);
}

void pay(Loan& loan, const Payback& payback, int day, const Parts& parts) {
  loan.instalments.emplace_back(day, parts);
  loan.written_off = std::min(loan.written_off, loan.amount - loan.paid().principal);
  if (payback.source >= Source::waiver) loan.waived = loan.waived + parts;
}

// Overpaid fees are spent before overpaid interest.
bool is_settled_by(const Loan& loan, const Payback& credit) {
  const Parts unpaid = loan.unpaid(1) + Parts{.fees = loan.waived.fees};
  const bool is_by_fees = loan.terms.fee > 0 && unpaid.fees < 0;
  return loan.is_covered() && is_by_fees == (credit.credit == &Parts::fees) &&
         credit.parts.principal ==
             (is_by_fees ? std::min(-unpaid.fees, unpaid.principal) : unpaid.principal);
}

}  // namespace

std::vector<std::string> Payback::names() const {
  std::vector<std::string> all = more_loans;
  if (!loan.empty()) all.insert(all.begin(), loan);
  return all;
}

Parts Loan::paid(int through_day) const {
  Parts sum;
  for (const auto& [day, parts] : instalments) sum = day <= through_day ? sum + parts : sum;
  return sum;
}

int Loan::last_day() const {
  int last = value_date;
  for (const auto& instalment : instalments) last = std::max(last, instalment.first);
  return last;
}

bool Loan::is_covered() const {
  return paid().principal < amount && balance(*this, day_by_day(*this, last_day())) <= 0;
}

Parts Loan::due_on(int day, bool is_wire) const {
  int last = day;
  for (const auto& [later, parts] : instalments)
    last = parts.interest != 0 ? std::max(last, later) : last;
  Parts due = unpaid(last);
  due.interest = std::min(due.interest, interest_before(day) - paid(day).interest);
  int64_t credit = above_zero(-due.interest - waived.interest) +
                   (terms.fee > 0 ? above_zero(-due.fees - waived.fees) : 0);
  if (!is_wire || last_day() > std::max(day, value_date)) credit = 0;
  for (int64_t* part : {&due.principal, &due.interest, &due.fees}) *part -= take(credit, *part);
  return due;
}

int64_t Loan::interest_before(int day) const {
  const int64_t by_then = day_by_day(*this, std::min(last_day(), day));
  return balance(*this, by_then) <= 0 ? by_then : day_by_day(*this, day);
}

Parts Loan::unpaid(int day) const {
  return {fee_of(*this) - paid().fees, interest_before(day) - paid().interest,
          amount - paid().principal};
}

Parts Loan::lapsed(int64_t interest) const {
  return {std::min(waived.fees, above_zero(paid().fees - fee_of(*this))),
          std::min(waived.interest, above_zero(paid().interest - interest))};
}

int64_t Loan::owed() const { return above_zero(balance(*this, interest_before(terms.today))); }

void LineModel::book(const Event& event) { apply(events_.emplace_back(event)); }

void LineModel::undo(const std::string& loan_or_payback, uint64_t position) {
  std::erase_if(events_, [&](const Event& event) {
    const auto* loan = std::get_if<Loan>(&event);
    const auto* payback = std::get_if<Payback>(&event);
    return (loan != nullptr && loan->id == loan_or_payback) ||
           (payback != nullptr && payback->ref == loan_or_payback);
  });
  loans_.clear();
  stale_credits_.clear();
  surplus_ = 0;
  for (Event& event : events_) {
    auto* payback = std::get_if<Payback>(&event);
    if (payback != nullptr && payback->position >= position && payback->source < Source::waiver)
      payback->stated.clear();
    apply(event);
  }
}

bool LineModel::would_misplace(const std::string& loan_or_payback, bool by_value_dates) const {
  LineModel after = *this;
  for (Event& event : after.events_) {
    auto* payback = std::get_if<Payback>(&event);
    if (by_value_dates && payback != nullptr && payback->credit == nullptr)
      payback->goes_by_its_day = payback->is_of_format4 = true;
  }
  const auto has_a_new_early_one = [this](const Loan& now) {
    return std::ranges::any_of(now.instalments, [&](const auto& one) {
      return one.first < now.value_date && std::ranges::count(loan(now.id).instalments, one) == 0;
    });
  };
  for (std::string mistake = loan_or_payback;; mistake = after.stale_credits_.front()) {
    after.undo(mistake);
    if (std::ranges::any_of(after.loans_, has_a_new_early_one)) return true;
    if (after.stale_credits_.empty()) return false;
  }
}

void LineModel::apply(Event& event) {
  if (const auto* loan = std::get_if<Loan>(&event)) {
    ever_lent_.insert(loan->id);
    const Parts set_off{.principal = take(surplus_, loan->amount)};
    if (!is_between_banks_) {
      loans_.emplace_back(*loan).instalments.emplace_back(loan->value_date, set_off);
    } else if (set_off.principal < loan->amount) {
      loans_.emplace_back(*loan).amount -= set_off.principal;
    }
    return;
  }
  if (const auto* payback = std::get_if<Payback>(&event)) {
    positions_[payback->ref] = payback->position;
    return payback->source >= Source::waiver ? waive(*payback) : allot(*payback);
  }
  if (const auto* write_off = std::get_if<WriteOff>(&event)) {
    for (Loan& loan : loans_) {
      if (loan.id == write_off->loan && loan.written_off == 0)
        loan.written_off = std::min(write_off->amount, loan.amount - loan.paid().principal);
    }
    return;
  }
  if (auto* change = std::get_if<Repricing>(&event)) {
    for (Loan& loan : loans_) {
      if (change->loan.empty() ? loan.paid().principal < loan.amount : loan.id == change->loan)
        change->reached.insert(loan.id);
      if (change->reached.contains(loan.id)) loan.rates.emplace_back(change->from, change->rate);
    }
    return;
  }
  for (Loan& loan : loans_) {
    if (loan.id == std::get<Extension>(event).loan) loan.due = std::get<Extension>(event).due;
  }
}

std::vector<Loan*> LineModel::in_turn(const Payback& payback) {
  const std::vector<std::string> names = payback.names();
  const auto place_of = [&](const Loan& loan) {
    return size_t(std::ranges::find(names, loan.id) - names.begin());
  };
  std::vector<Loan*> turn;
  for (Loan& loan : loans_) {
    const Parts unpaid = loan.unpaid(1);
    if (place_of(loan) < names.size() ||
        std::max({unpaid.fees, unpaid.interest, unpaid.principal}) > 0)
      turn.push_back(&loan);
  }
  std::ranges::sort(turn, {}, [&](const Loan* loan) {
    return std::tuple(place_of(*loan), loan->due, loan->number);
  });
  return turn;
}

void LineModel::allot(const Payback& payback) {
  for (const auto& [id, parts] : payback.stated) {
    Loan& loan = *std::ranges::find(loans_, id, &Loan::id);
    pay(loan, payback, payback.day.value_or(loan.terms.today), parts);
  }
  if (!payback.stated.empty()) return;
  Parts left = payback.parts;
  if (payback.goes_by_its_day) allot(payback, Reach::owed_on_its_day, left);
  if (payback.goes_by_its_day) allot(payback, Reach::out_on_its_day, left);
  allot(payback, Reach::all, left);
  surplus_ += left.principal;
}

// The latest money gives way to it, and pays the next loans from the waiver's day or its own.
void LineModel::waive(const Payback& waiver) {
  std::map<int, int64_t> moved;
  for (const auto& [id, parts] : waiver.stated) {
    Loan& loan = *std::ranges::find(loans_, id, &Loan::id);
    const int its_day = waiver.day.value_or(loan.terms.today);
    const int last = std::max(its_day, loan.last_day());
    for (int day = its_day; day <= last; ++day) {
      const int64_t beyond = loan.paid(day).principal + parts.principal - loan.amount;
      if (beyond <= 0) continue;
      loan.instalments.emplace_back(day, Parts{.principal = -beyond});
      moved[day] += beyond;
    }
    pay(loan, waiver, its_day, parts);
  }
  for (const auto& [day, principal] : moved) {
    allot({.day = day,
           .parts = {.principal = principal},
           .goes_by_its_day = true,
           .is_of_format4 = true});
    ++times_money_gave_way_;
  }
}

// Charges go at most one open loan further than the principal, and what is left to the first loan.
void LineModel::allot(const Payback& payback, Reach reach, Parts& left) {
  std::vector<std::pair<Loan*, Parts>> shares;
  for (Loan* loan : in_turn(payback)) {
    const int day = payback.day.value_or(loan->terms.today);
    if (reach != Reach::all && came_after(*loan, day, payback.is_of_format4)) continue;
    Parts due = reach == Reach::all ? loan->unpaid(day) : loan->due_on(day, false);
    if (reach == Reach::owed_on_its_day) due = owed_on(*loan, day, payback);
    const bool is_last = payback.parts.principal > 0 && left.principal == 0 && due.principal > 0;
    shares.push_back({loan,
                      {take(left.fees, due.fees), take(left.interest, due.interest),
                       take(left.principal, due.principal)}});
    if (is_last) break;
  }
  const bool stands =
      payback.credit != nullptr && std::ranges::any_of(loans_, [&](const Loan& loan) {
        return loan.id == payback.loan && is_settled_by(loan, payback);
      });
  if (payback.credit != nullptr && !stands) stale_credits_.push_back(payback.ref);
  for (auto [loan, parts] : shares) {
    parts = parts + Parts{std::exchange(left.fees, 0), std::exchange(left.interest, 0)};
    int day = payback.day.value_or(loan->terms.today);
    if (payback.credit != nullptr) {
      parts.*payback.credit = -parts.principal;
      if (stands) day = loan->last_day();
    }
    if (parts != Parts{}) pay(*loan, payback, day, parts);
  }
}

LineModel::Split LineModel::split(const Payback& asked) {
  Split split;
  int64_t left = asked.parts.principal;
  if (asked.source == Source::credit || asked.source == Source::wired_back) {
    if (left > credit()) return {};
    for (int day = asked.day.value_or(0); day < 0; ++day) {
      if (left > credit(day)) return {};
    }
  }
  if (asked.source == Source::wired_back) return {.parts = Parts{}, .surplus = left};
  const bool is_waiver = asked.source >= Source::waiver;
  const bool only_named = !asked.loan.empty() && (asked.holds_surplus || is_waiver);
  for (const Loan* loan : in_turn(asked)) {
    if (only_named && std::ranges::count(asked.names(), loan->id) == 0) break;
    const int day = asked.day.value_or(loan->terms.today);
    if (loan->value_date > std::min(day, loan->terms.today)) {
      split.passes_a_coming_loan |= left > 0 && !came_after(*loan, day, /*is_of_format4=*/false);
      continue;
    }
    Parts due = owed_on(*loan, day, asked);
    const bool owes = loan->unpaid(0).principal > 0 || due.fees > 0 || due.interest > 0;
    if (left > 0 && owes && day > loan->terms.today) return {};
    if (asked.source == Source::interest_waiver) due = {.interest = due.interest};
    if (asked.source == Source::fee_waiver) due = {.fees = due.fees};
    if (!asked.is_wire) due = {.principal = due.principal};
    split.shares.push_back(
        {loan->id, {take(left, due.fees), take(left, due.interest), take(left, due.principal)}});
  }
  Parts sum;
  for (auto& [id, share] : split.shares) {
    if (!asked.holds_surplus && !is_waiver)
      share.principal += take(left, loan(id).unpaid(0).principal - share.principal);
    sum = sum + share;
  }
  if (asked.holds_surplus) split.surplus = std::exchange(left, 0);
  if (left == 0) split.parts = sum;
  return split;
}

const Loan& LineModel::loan(const std::string& id) const {
  return loans_.at(std::ranges::find(loans_, id, &Loan::id) - loans_.begin());
}

Parts LineModel::received() const {
  Parts sum;
  for (const Event& event : events_) {
    const auto* payback = std::get_if<Payback>(&event);
    if (payback == nullptr) continue;
    sum = sum + payback->parts;
    if (payback->credit != nullptr) sum.*payback->credit -= payback->parts.principal;
  }
  return sum;
}

Parts LineModel::waived() const {
  Parts sum;
  for (const Event& event : events_) {
    const auto* payback = std::get_if<Payback>(&event);
    if (payback != nullptr && payback->source >= Source::waiver) sum = sum + payback->parts;
  }
  return sum;
}

int64_t LineModel::credit(int on) const {
  int64_t held = 0;
  for (const Event& event : events_) {
    const auto* payback = std::get_if<Payback>(&event);
    if (payback == nullptr || payback->source >= Source::waiver || payback->day.value_or(0) > on)
      continue;
    held += payback->source == Source::wire ? payback->surplus
                                            : -payback->surplus - payback->parts.sum();
  }
  return held;
}

}  // namespace pledger::loan_sim
