#include "judge/books.h"

namespace pledger::reference {
namespace {

Amount at_least_zero(Amount amount) { return std::max(Amount{}, amount); }

// A payment awaits its receiver if that is a bank. Any other is a payback.
bool awaits_bank(const Deed& deed) { return deed.payment != Place{}; }

auto& senders_line(auto& books, const Deed& deed) {
  return (deed.is_received ? books.borrowed : books.lent).at(deed.other);
}
auto& receivers_line(auto& books, const Deed& deed) {
  return (deed.is_received ? books.lent : books.borrowed).at(deed.other);
}

void pay_back(Line& line, Amount amount) {
  line.paid_out -= amount;
  line.written_off = std::min(line.written_off, at_least_zero(line.paid_out));
}

void move_balances(Books& books, const Deed& deed) {
  using enum Operation;
  const Operation operation = deed.operation;
  const Amount gained = deed.is_received ? deed.amount : -deed.amount;
  if (operation == draw || operation == repay || deed.draws) {
    const Amount borrowed = operation == repay ? -deed.amount : deed.amount;
    books.room -= borrowed;
    books.drawn += borrowed;
    books.cash += borrowed;
  }
  if (operation == pay || operation == return_payment || operation == cancel) books.cash += gained;
  if (operation == grant || operation == release || operation == return_release) {
    books.room += gained;
  }
}

// The oldest payments keep their place on the sender's line, and the others go back.
void return_beyond(Books& books, const Deed& deed, Amount allowed) {
  for (auto& [place, payment] : books.undecided) {
    if (payment.other != deed.other || payment.is_received == deed.is_received) continue;
    payment.is_returning = payment.is_returning || payment.amount > allowed;
    if (!payment.is_returning) allowed -= payment.amount;
  }
}

void answer_payment(Books& books, const Deed& deed) {
  const auto answered = books.undecided.extract(deed.payment);
  if (answered.empty()) return;
  senders_line(books, deed).awaiting -= answered.mapped().counted;
  if (deed.operation != Operation::accept) return;
  if (answered.mapped().is_returning) books.accepted_late[deed.payment] = answered.mapped();
  senders_line(books, deed).paid_out += answered.mapped().amount;
  if (books.is_of_bank && is_bank(deed.other)) {
    pay_back(receivers_line(books, deed), answered.mapped().amount);
  }
}

void change_lines(Books& books, const Deed& deed, Amount taken) {
  Line& senders = senders_line(books, deed);
  Line& receivers = receivers_line(books, deed);
  switch (deed.operation) {
    case Operation::draw:
    case Operation::repay:
      return;
    case Operation::grant:
      senders.limit += deed.amount;
      return;
    case Operation::release:
      receivers.limit -= taken;
      receivers.cut = at_least_zero(receivers.cut - taken);
      if (deed.is_received) books.room_to_return += deed.amount - taken;
      return;
    case Operation::return_release:
      if (!deed.is_received) books.room_to_return -= deed.amount;
      return;
    case Operation::pay:
      if (!awaits_bank(deed)) return pay_back(senders, deed.amount);
      receivers.awaiting += taken;
      books.undecided[deed.payment] = {deed.other, deed.is_received, deed.amount, taken,
                                       taken != deed.amount};
      return;
    case Operation::accept:
    case Operation::return_payment:
      return answer_payment(books, deed);
    case Operation::cancel:
      books.accepted_late.erase(deed.payment);
      if (books.is_of_bank && is_bank(deed.other)) receivers.paid_out += deed.amount;
      return pay_back(senders, deed.amount);
    case Operation::stop:
      senders.is_stopped = true;
      return return_beyond(books, deed, {});
    case Operation::resume:
      senders.is_stopped = false;
      return;
    case Operation::cut:
      senders.cut = std::min(senders.limit, senders.cut + deed.amount);
      return return_beyond(books, deed, senders.limit - senders.cut - senders.paid_out);
    case Operation::write_off:
      senders.written_off =
          std::min(at_least_zero(senders.paid_out), senders.written_off + deed.amount);
      return;
    default:
      PLEDGER_CHECK(deed.operation < Operation::terms);
  }
}

}  // namespace

Amount Line::available() const {
  return is_stopped ? Amount{} : at_least_zero(limit - cut - paid_out - awaiting);
}

Amount Line::unused() const { return at_least_zero(limit - at_least_zero(paid_out + awaiting)); }

Amount Books::free_room() const {
  Amount left = room - room_to_return;
  for (const Line& line : borrowed) left -= line.room_kept_for_cut();
  return left;
}

Amount Books::free_cash() const {
  Amount left = cash;
  for (const auto& [place, payment] : undecided) {
    if (payment.is_received) left -= payment.amount;
  }
  return left;
}

bool Books::is_returning(const Place& payment) const {
  return undecided.contains(payment) && undecided.at(payment).is_returning;
}

std::set<Outcome> Books::objections_of_ledger(const Deed& deed) const {
  Books after{room, drawn, cash};
  move_balances(after, deed);
  std::set<Outcome> reasons;
  if (after.room < Amount{}) reasons.insert(Outcome::no_room);
  if (after.drawn < Amount{}) reasons.insert(Outcome::no_debt);
  if (after.cash < Amount{}) reasons.insert(Outcome::no_cash);
  if (is_frozen && (after.drawn > drawn || deed.operation == Operation::grant)) {
    reasons.insert(Outcome::frozen);
  }
  return reasons;
}

std::set<Outcome> Books::objections(const Deed& deed) const {
  using enum Operation;
  using enum Outcome;
  std::set<Outcome> reasons = objections_of_ledger(deed);
  const auto at_most = [&](Amount most, Outcome reason) {
    if (deed.amount > most) reasons.insert(reason);
  };
  const Operation operation = deed.operation;
  const Line& given = lent.at(deed.other);
  const Line& had = borrowed.at(deed.other);
  if (operation == draw || operation == grant || deed.draws) at_most(free_room(), no_room);
  if (deed.draws) at_most(had.available(), no_room);
  if (operation == release) {  // What only pays off a cut may take the room of other cuts too.
    const Amount kept = had.room_kept_for_cut();
    at_most(deed.amount <= kept ? room - room_to_return : free_room() + kept, no_room);
  }
  if (operation == repay || (operation == pay && !deed.draws)) at_most(free_cash(), no_cash);
  if (operation == pay && !awaits_bank(deed)) at_most(given.paid_out, no_debt);
  if (operation == cut) at_most(given.limit - given.cut, no_room);
  if (operation == write_off) at_most(given.paid_out - given.written_off, no_debt);
  if (operation == accept && is_returning(deed.payment)) reasons.insert(no_room);
  return reasons;
}

Amount Books::taken(const Deed& deed) const {
  const Line& line = receivers_line(*this, deed);
  if (deed.operation == Operation::release) return std::min(deed.amount, line.unused());
  const bool fits =
      deed.operation == Operation::pay && awaits_bank(deed) && deed.amount <= line.available();
  return fits ? deed.amount : Amount{};
}

void Books::commit(const Deed& deed, Amount taken) {
  move_balances(*this, deed);
  change_lines(*this, deed, taken);
}

}  // namespace pledger::reference
