#include "contracts/pool/wallet/admission.h"

#include "contracts/pool/wallet/line_rules.h"

namespace pledger::pool {
namespace {

using wallet::Ticket;

constexpr std::string_view kPairsTable = "paired_payments.1";  // By reference.

bool is_undecided(const wallet::RequestRecord& record) {
  return !record.saved.ruling && !record.state().outcome;
}

}  // namespace

Result<> Admission::load() {
  const auto saved = host_.store().list_as<wallet::Request>(kPairsTable);
  PLEDGER_TRY(saved);
  for (const wallet::Request& pay : *saved) {
    pairs_[pay.ref] = pay;
    forget_pair_unless_pending(pay.ref);
  }
  return {};
}

void Admission::pair(const wallet::Request& pay) {
  const std::string ref = notes::plain_ref(pay.ref);
  // A repeat changes nothing about a pair that is under way.
  if (host_.find_unsealed(pay.operation, ref)) return;
  pairs_[ref] = {pay.operation, ref, pay.amount, pay.to};
  host_.store().put(kPairsTable, encode(ref), encode(pairs_[ref]));
  host_.loop().post(lifetime_.guard([this, ref] { forget_pair_unless_pending(ref); }));
}

std::optional<MemberId> Admission::paired_bank(const wallet::Request& request) const {
  const auto pair = pairs_.find(request.ref);
  if (pair == pairs_.end() || pair->second.amount != request.amount) return std::nullopt;
  return pair->second.to;
}

void Admission::forget_pair_unless_pending(const std::string& ref) {
  if (!pairs_.contains(ref) || host_.find_unsealed(to_wallet(Operation::pay), ref)) return;
  host_.store().erase(kPairsTable, encode(ref));
  pairs_.erase(ref);
}

void Admission::on_entered(const wallet::RecordView& record, bool was_sent) {
  // The last of a line's stops and resumptions decides, so one whose turn has come goes first.
  if (is_switch(from_wallet(record->request().operation))) advance();
  const Ticket ticket = record->ticket();
  dequeue(ticket);
  LineQueue::Item item{from_wallet(record->request()), record->saved.file};
  const Operation operation = item.request.operation;
  if (operation == Operation::draw) item.request.to = paired_bank(record->request());
  if (operation == Operation::pay && record->saved.ruling) withdraw_held_draw(*record);
  if (!is_undecided(*record) || !item.request.to) return admit_(record, false);

  if (operation == Operation::pay && waits_for_draw(record)) {
    item.stage = Stage::behind_draw;
  } else {
    item.is_promised = operation == Operation::pay && paired_bank(record->request());
    item.stage = record->state().is_held ? Stage::held : was_sent ? Stage::going : Stage::waiting;
  }
  const MemberId other = *item.request.to;
  queued_[ticket] = {record, other};
  queues_[other].put(book_, ticket, item);
  // Just after a start the book may be far behind, and the other saved requests are still to come.
  if (item.stage == Stage::waiting && host_.ready()) take_turn(ticket);
  if (!queued_.contains(ticket)) return;
  const Stage stage = queues_[other].at(ticket).stage;
  if (stage == item.stage) admit_(record, stage != Stage::going);
  if (stage != Stage::waiting) return;
  with_waiting_.insert(other);
  if (!host_.ready()) outdated_.insert(other);
}

void Admission::on_settled(const wallet::RequestRecord& record) {
  dequeue(record.ticket());
  forget_pair_unless_pending(record.request().ref);
  const auto behind = behind_draws_.extract(record.ticket());
  if (!behind || !is_undecided(*behind.mapped())) return;
  const wallet::RecordView& pay = behind.mapped();
  const bool is_drawn = record.state().outcome == wallet::Outcome::committed &&
                        record.request().amount == pay->request().amount;
  is_drawn ? on_entered(pay) : refuse(pay, Outcome::withdrawn);
}

void Admission::advance() {
  if (!host_.ready()) return;
  while (!outdated_.empty()) {
    const MemberId other = outdated_.extract(outdated_.begin()).value();
    const auto queue = queues_.find(other);
    if (queue == queues_.end() || queue->second.waiting().empty()) {
      with_waiting_.erase(other);
      continue;
    }
    for (const Ticket ticket : std::set(queue->second.waiting())) take_turn(ticket);
  }
}

// A refusal must be true of all that had committed when the request came, which the wallet may not
// have read yet.
void Admission::take_turn(Ticket ticket) {
  Queued& queued = queued_.at(ticket);
  const LineQueue::Turn turn = queues_.at(queued.other).turn_of(book_, ticket);
  if (turn.must_wait) return;
  if (!turn.refusal) {
    set_stage(ticket, Stage::going);
    return admit_(queued.record, false);
  }
  if (queued.doubt == Doubt::confirmed)
    return refuse(wallet::RecordView(queued.record), *turn.refusal);
  if (std::exchange(queued.doubt, Doubt::asked) == Doubt::asked) return;
  host_.confirm(lifetime_.guard([this, ticket] {
    const auto found = queued_.find(ticket);
    if (found == queued_.end()) return;
    found->second.doubt = Doubt::confirmed;
    outdated_.insert(found->second.other);
    host_.wake();
  }));
}

void Admission::set_stage(Ticket ticket, Stage stage) {
  LineQueue& queue = queues_.at(queued_.at(ticket).other);
  LineQueue::Item item = queue.at(ticket);
  item.stage = stage;
  queue.put(book_, ticket, std::move(item));
}

void Admission::dequeue(Ticket ticket) {
  const auto queued = queued_.extract(ticket);
  if (!queued) return;
  const auto queue = queues_.find(queued.mapped().other);
  queue->second.erase(ticket);
  if (!queue->second.waiting().empty()) outdated_.insert(queue->first);
  if (queue->second.is_empty()) queues_.erase(queue);
}

void Admission::withdraw_held_answer(const std::string& id) {
  const wallet::RecordView answer = host_.find_unsealed(to_wallet(Operation::accept), id);
  if (answer && answer->state().is_held) refuse(answer, Outcome::withdrawn);
}

// The draw of a pair has no purpose once its payment has been turned down.
void Admission::withdraw_held_draw(const wallet::RequestRecord& pay) {
  const auto draw = host_.find_unsealed(to_wallet(Operation::draw), pay.request().ref);
  if (draw && draw->state().is_held && draw->ticket() < pay.ticket() &&
      paired_bank(draw->request())) {
    refuse(draw, Outcome::withdrawn);
  }
}

bool Admission::waits_for_draw(const wallet::RecordView& pay) {
  if (pay->saved.file != 0 && !paired_bank(pay->request())) return false;
  const auto draw = host_.find_unsealed(to_wallet(Operation::draw), pay->request().ref);
  if (!draw || draw->ticket() > pay->ticket() || draw->request().amount != pay->request().amount) {
    return false;
  }
  behind_draws_[draw->ticket()] = pay;
  return true;
}

bool Admission::must_fit(Ticket ticket) const {
  const auto queued = queued_.find(ticket);
  return queued != queued_.end() &&
         must_fit_line(from_wallet(queued->second.record->request().operation));
}

std::optional<Outcome> Admission::refusal_of(Ticket ticket) const {
  return refusal_on_line(book_, queues_.at(queued_.at(ticket).other).at(ticket).request);
}

void Admission::refuse(const wallet::RecordView& record, Outcome outcome) {
  host_.rule(*record, to_wallet(outcome));
  dequeue(record->ticket());
  admit_(record, false);
}

Amount Admission::paying(MemberId to) const {
  const auto queue = queues_.find(to);
  return queue != queues_.end() ? queue->second.paying() : Amount{};
}

bool Admission::is_reversed(const LedgerRequest& request, Ticket ticket) const {
  const auto queue = queues_.find(request.to.value());
  return queue != queues_.end() && queue->second.has_later_switch(request.operation, ticket);
}

}  // namespace pledger::pool
