#include "contracts/pool/wallet/admission.h"

#include "contracts/pool/wallet/line_rules.h"

namespace pledger::pool {
namespace {

Operation operation_of(const wallet::RequestRecord& record) {
  return from_wallet(record.request().operation);
}

bool changes_line(Operation operation) {
  using enum Operation;
  return operation == grant || is_switch(operation) || operation == cut || operation == write_off;
}

bool must_fit_line(Operation operation) {
  using enum Operation;
  return operation == accept || operation == cut || operation == write_off;
}

bool is_undecided(const wallet::RequestRecord& record) {
  return !record.saved.ruling && !record.state().outcome;
}

}  // namespace

void Admission::on_entered(const wallet::RecordView& record) {
  const Operation operation = operation_of(*record);
  if (changes_line(operation)) on_lines_[record->request().to.value()][record->ticket()] = record;
  if (!is_undecided(*record)) return admit_(record);
  if (operation == Operation::pay && waits_for_draw(record)) return;
  if (record->state().is_held || !must_fit_line(operation)) return admit_(record);
  judge(record, false);
}

void Admission::on_settled(const wallet::RequestRecord& record) {
  // If another copy's request won the reference, the record no longer says whose line it was on.
  if (changes_line(operation_of(record)) &&
      on_lines_[record.request().to.value()].erase(record.ticket()) == 0) {
    for (auto& [borrower, records] : on_lines_) records.erase(record.ticket());
  }
  const auto behind = behind_draws_.extract(record.ticket());
  if (!behind || !is_undecided(*behind.mapped())) return;
  const wallet::RecordView& pay = behind.mapped();
  const bool is_drawn = record.state().outcome == wallet::Outcome::committed &&
                        record.request().amount == pay->request().amount;
  is_drawn ? admit_(pay) : refuse(pay, Outcome::withdrawn);
}

void Admission::withdraw_held_answer(const std::string& id) {
  const wallet::RecordView answer = host_.find_unsealed(to_wallet(Operation::accept), id);
  if (answer && answer->state().is_held) refuse(answer, Outcome::withdrawn);
}

bool Admission::is_reversed(const Request& request, wallet::Ticket ticket) const {
  const auto line = on_lines_.find(request.to.value());
  return line != on_lines_.end() && std::ranges::any_of(line->second, [&](const auto& entry) {
           const wallet::RequestRecord& other = *entry.second;
           return entry.first > ticket && is_switch(operation_of(other)) &&
                  operation_of(other) != request.operation && !other.saved.ruling &&
                  !other.state().is_held;
         });
}

bool Admission::waits_for_draw(const wallet::RecordView& pay) {
  if (pay->saved.file != 0) return false;
  const auto draw = host_.find_unsealed(to_wallet(Operation::draw), pay->request().ref);
  if (!draw || draw->ticket() > pay->ticket() || draw->request().amount != pay->request().amount) {
    return false;
  }
  behind_draws_[draw->ticket()] = pay;
  return true;
}

std::optional<Outcome> Admission::refusal_of(const wallet::RequestRecord& record) const {
  const Request request = from_wallet(record.request());
  std::vector<Request> earlier;
  const auto same_line = on_lines_.find(request.to.value());
  if (same_line != on_lines_.end()) {
    for (const auto& [ticket, other] : same_line->second) {
      const bool goes_ahead = !other->saved.ruling && !other->state().is_held;
      if (ticket < record.ticket() && goes_ahead) earlier.push_back(from_wallet(other->request()));
    }
  }
  return refusal_on_line(book_, request, earlier);
}

// A refusal must be true of all that had committed when the request came, which the wallet may not
// have read yet. Nor may it have, just after a start.
void Admission::judge(const wallet::RecordView& record, bool is_confirmed) {
  if (!is_undecided(*record)) return;
  if (is_confirmed || host_.ready()) {
    const std::optional<Outcome> refusal = refusal_of(*record);
    if (!refusal) return admit_(record);
    if (is_confirmed) return refuse(record, *refusal);
  }
  host_.confirm(lifetime_.guard([this, record] { judge(record, true); }));
}

void Admission::refuse(const wallet::RecordView& record, Outcome outcome) {
  host_.rule(*record, to_wallet(outcome));
  admit_(record);
}

}  // namespace pledger::pool
