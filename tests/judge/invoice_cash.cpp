#include "judge/invoice_cash.h"

#include <list>

namespace pledger::reference {
namespace {

class Invoices {
 public:
  // `cash` is what the party has after these events, which are one transaction.
  void take(std::span<const Event> events, Amount cash) {
    for (const Event& event : events) {
      if (event.sending && event.has_committed()) book(event);
    }
    for (Invoice* oldest : unpaid_) oldest->spend(std::max(Amount{}, total() - cash));
    for (const Event& event : events) {
      const Deed& deed = event.deed;
      if (deed.is_received && deed.operation == Operation::return_payment) {
        leave_unpaid(*payers_.at(deed.payment), deed.amount, cash);
      } else if (event.sending && deed.operation == Operation::pay && !event.has_committed()) {
        leave_unpaid(all_[event.ref], {}, cash);
      }
    }
  }

  Amount left_for(const std::string& ref) { return all_[ref].left; }

 private:
  struct Invoice {
    std::optional<Amount> owed;
    Amount left;
    bool is_followed = false;

    void spend(Amount amount) { left -= std::min(left, amount); }
  };

  Amount total() const {
    Amount sum;
    for (const Invoice* invoice : unpaid_) sum += invoice->left;
    return sum;
  }

  void book(const Event& event) {
    using enum Operation;
    const Deed& deed = event.deed;
    Invoice& invoice = all_[event.ref];
    if (deed.operation == draw) invoice = {deed.amount, invoice.left};
    if (deed.operation == pay) payers_[deed.payment] = &invoice;
    if (deed.operation == pay || deed.operation == repay) invoice.spend(deed.amount);
    if (deed.operation == repay && invoice.owed) *invoice.owed -= deed.amount;
  }

  void leave_unpaid(Invoice& invoice, Amount back, Amount cash) {
    const Amount most = cash - total() + invoice.left;
    Amount left = std::min({invoice.left + back, invoice.owed.value_or(most), most});
    if (!std::exchange(invoice.is_followed, true) && invoice.owed && *invoice.owed <= most)
      left = *invoice.owed;
    if (left <= invoice.left) return;
    invoice.left = left;
    unpaid_.remove(&invoice);
    unpaid_.push_back(&invoice);
  }

  std::map<std::string, Invoice> all_;
  std::map<Place, Invoice*> payers_;
  std::list<Invoice*> unpaid_;  // The oldest first.
};

}  // namespace

Amount cash_left_for(const Record& record, const std::string& ref, ledger::Position position) {
  Invoices invoices;
  const std::vector<Event>& events = record.events;
  for (auto first = events.begin(); first != events.end() && first->position < position;) {
    const auto end = std::ranges::upper_bound(events, first->position, {}, &Event::position);
    invoices.take({first, end}, (end != events.end() ? end->before : record.books).free_cash());
    first = end;
  }
  return invoices.left_for(ref);
}

}  // namespace pledger::reference
