#include "contracts/pool/wallet/admission.h"

#include "contracts/pool/wallet/line_rules.h"

namespace pledger::pool {
namespace {

using wallet::Ticket;

// How long a single request that has had its turn is taken to be ending. It nearly always is, but
// it may be behind one that waits for it, so the wait must have a limit.
constexpr Duration kPatienceForSingle = std::chrono::seconds(20);

bool is_undecided(const wallet::RequestRecord& record) {
  return !record.saved.ruling && !record.state().outcome;
}

bool is_bank(const wallet::Follower& follower, MemberId id) {
  const notes::Member* member = follower.head()->registry().find(id);
  return member == nullptr || member->role == notes::Role::bank;
}

}  // namespace

void Admission::on_entered(const wallet::RecordView& record, bool was_sent) {
  resume_switches();
  // The last of a line's stops and resumptions decides, so one whose turn has come goes first.
  if (is_switch(from_wallet(record->request().operation))) advance();
  const Ticket ticket = record->ticket();
  dequeue(ticket);
  LineQueue::Item item{from_wallet(record->request()), lane_of(*record)};
  if (item.request.operation == Operation::draw) item.request.to = bank_of(ticket);
  const Pairs::Link* link = pairs_.link_of(ticket);
  const bool is_behind_draw = link != nullptr && link->stage == Pairs::Stage::drawing;
  if (is_behind_draw && record->saved.ruling) withdraw_draw(*link);
  if (!is_undecided(*record) || !item.request.to) return admit_(record, false);

  // A payment's draw has had its turn for it. Earlier refusals may be waiting for its cash to go.
  const bool is_funded = link != nullptr && link->stage == Pairs::Stage::funded;
  const bool has_had_turn = was_sent || is_funded;
  if (is_behind_draw) {
    item.stage = Stage::behind_draw;
  } else {
    item.is_promised = link != nullptr && link->bank.has_value();
    item.stage = record->state().is_held ? Stage::held
                 : has_had_turn          ? Stage::going
                                         : Stage::waiting;
  }
  const MemberId other = *item.request.to;
  item.is_to_bank = is_bank(host_.follower(), other);
  const Rank rank = order_.rank_of(ticket);
  queued_[ticket] = {record, other, rank, host_.loop().now(), is_funded};
  queues_[other].put(book_, rank, item);
  // Just after a start the book may be far behind, and the other saved requests are still to come.
  if (item.stage == Stage::waiting && host_.ready()) take_turn(ticket);
  if (!queued_.contains(ticket)) return;
  const Stage stage = queues_[other].at(rank).stage;
  if (stage == item.stage) admit_(record, stage != Stage::going);
  if (stage != Stage::waiting) return;
  with_waiting_.insert(other);
  if (!host_.ready()) outdated_.insert(other);
}

void Admission::on_settled(const wallet::RequestRecord& record) {
  dequeue(record.ticket());
  // Another copy of the wallet may have used the payment's round up.
  const Pairs::Link* own = pairs_.link_of(record.ticket());
  if (own != nullptr && own->stage == Pairs::Stage::drawing && !is_paid(*own, record.state())) {
    withdraw_draw(*own);
  }
  for (const Pairs::Link& link : pairs_.links_to(record.ticket())) {
    const auto queued = queued_.find(link.pay);
    if (queued == queued_.end() || !is_undecided(*queued->second.record)) continue;
    const wallet::RecordView pay = queued->second.record;
    if (record.state().outcome != wallet::Outcome::committed ||
        record.request().amount != pay->request().amount) {
      refuse(pay, Outcome::withdrawn);
      continue;
    }
    pairs_.on_drawn(*pay);
    on_entered(pay);
  }
}

void Admission::advance() {
  if (!host_.ready()) return;
  resume_switches();
  while (!outdated_.empty()) {
    const MemberId other = outdated_.extract(outdated_.begin()).value();
    const auto queue = queues_.find(other);
    if (queue == queues_.end() || queue->second.waiting().empty()) {
      with_waiting_.erase(other);
      continue;
    }
    for (const Rank rank : std::set(queue->second.waiting())) take_turn(order_.ticket_at(rank));
  }
}

// Release 0.3 listed no stop as on its way, and an image may be older than the listing. So after a
// start, a stop whose turn has come counts as sent, before any acceptance takes its turn.
void Admission::resume_switches() {
  if (!host_.ready() || std::exchange(has_resumed_, true)) return;
  std::vector<const Queued*> switches;
  std::map<MemberId, LineQueue> lines;
  for (const auto& [ticket, queued] : queued_) {
    const LineQueue& queue = queues_.at(queued.other);
    const LineQueue::Item& item = queue.at(queued.rank);
    if (!is_switch(item.request.operation) || item.stage != Stage::waiting) continue;
    switches.push_back(&queued);
    lines.try_emplace(queued.other, queue);
  }
  // Release 0.3 did not wait for the acceptances that it had sent. The gate does that now.
  for (const auto& [ticket, queued] : queued_) {
    const bool is_acceptance = queued.record->request().operation == to_wallet(Operation::accept);
    if (is_acceptance && stop_gate_.was_sent(ticket) && lines.contains(queued.other)) {
      lines.at(queued.other).erase(queued.rank);
    }
  }
  std::ranges::sort(switches, {}, &Queued::rank);
  for (const Queued* queued : switches) {
    LineQueue& line = lines.at(queued->other);
    if (turn_of(line, queued->rank).must_wait) continue;
    set_stage(queued->record->ticket(), Stage::going);
    line.put(book_, queued->rank, queues_.at(queued->other).at(queued->rank));
    if (line.at(queued->rank).request.operation == Operation::stop) {
      stop_gate_.count_as_sent(*queued->record);
    }
    admit_(queued->record, false);
  }
}

// A refusal must be true of all that had committed when the request came, which the wallet may not
// have read yet.
void Admission::take_turn(Ticket ticket) {
  Queued& queued = queued_.at(ticket);
  const LineQueue::Turn turn = turn_of(queues_.at(queued.other), queued.rank);
  if (turn.is_for_later_claims) behind_later_claims_.insert(queued.other);
  if (turn.must_wait) return;
  if (!turn.refusal) {
    if (stop_gate_.holds_back(*queued.record)) return;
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

LineQueue::Turn Admission::turn_of(const LineQueue& queue, Rank rank) const {
  return queue.turn_of(book_, rank, [this](Rank claim) {
    const Queued& queued = queued_.at(order_.ticket_at(claim));
    return planner_.is_ending(claim) ||
           (queued.record->saved.file == 0 &&
            host_.loop().now() < queued.at_stage_since + kPatienceForSingle);
  });
}

void Admission::set_stage(Ticket ticket, Stage stage) {
  Queued& queued = queued_.at(ticket);
  queued.at_stage_since = host_.loop().now();
  LineQueue& queue = queues_.at(queued.other);
  LineQueue::Item item = queue.at(queued.rank);
  item.stage = stage;
  queue.put(book_, queued.rank, std::move(item));
}

void Admission::dequeue(Ticket ticket) {
  const auto queued = queued_.extract(ticket);
  if (!queued) return;
  recalled_.erase(ticket);
  const auto queue = queues_.find(queued.mapped().other);
  queue->second.erase(queued.mapped().rank);
  if (!queue->second.waiting().empty()) outdated_.insert(queue->first);
  if (queue->second.is_empty()) queues_.erase(queue);
}

// An acceptance that the planner has may be waiting there for the approval of an earlier row.
void Admission::make_way_for_return(const wallet::RecordView& answer) {
  if (answer->state().is_held) return refuse(answer, Outcome::withdrawn);
  const Ticket ticket = answer->ticket();
  if (!is_undecided(*answer) || !must_fit(ticket) || !refusal_of(ticket)) return;
  send_back(ticket);
  take_turn(ticket);
}

void Admission::recall_excess(std::span<const Ticket> tickets,
                              absl::FunctionRef<bool(Ticket)> is_unsent) {
  const auto may_recall = [&](Rank rank) {
    const Ticket ticket = order_.ticket_at(rank);
    const Queued& queued = queued_.at(ticket);
    return !queued.keeps_turn && is_undecided(*queued.record) && is_unsent(ticket);
  };
  std::set<MemberId> lines;
  for (const Ticket ticket : tickets) {
    if (const auto queued = queued_.find(ticket); queued != queued_.end()) {
      lines.insert(queued->second.other);
    }
  }
  for (const MemberId other : lines) {
    for (const Rank rank : queues_.at(other).recall_excess(book_, may_recall)) {
      recalled_.insert(order_.ticket_at(rank));
      host_.wake();
    }
  }
}

void Admission::send_back(Ticket ticket) {
  recalled_.erase(ticket);
  const Queued& queued = queued_.at(ticket);
  // The planner has refused it meanwhile, so it keeps no place on the line.
  if (!is_undecided(*queued.record)) return dequeue(ticket);
  set_stage(ticket, Stage::waiting);
  with_waiting_.insert(queued.other);
  outdated_.insert(queued.other);
  admit_(queued.record, true);
}

std::optional<MemberId> Admission::bank_of(Ticket draw) const {
  const std::vector<Pairs::Link> links = pairs_.links_to(draw);
  return links.empty() ? std::nullopt : links.front().bank;
}

bool Admission::is_paid(const Pairs::Link& link, const wallet::RequestState& pay) const {
  const auto draw = queued_.find(link.draw);
  return pay.outcome == wallet::Outcome::committed && pay.request.to == link.bank &&
         draw != queued_.end() && pay.request.amount == draw->second.record->request().amount;
}

// A draw that was entered for a payment has no purpose once that has been turned down.
void Admission::withdraw_draw(const Pairs::Link& link) {
  const auto draw = queued_.find(link.draw);
  if (!link.bank || draw == queued_.end()) return;
  if (draw->second.record->state().is_held) {
    refuse(wallet::RecordView(draw->second.record), Outcome::withdrawn);
  } else if (pairs_.links_to(link.draw).back().pay == link.pay) {
    pairs_.on_unpaid(link.draw);
  }
}

std::optional<Ticket> Admission::claim_before(Ticket ticket) const {
  const auto queued = queued_.find(ticket);
  if (queued == queued_.end()) return std::nullopt;
  const auto rank = queues_.at(queued->second.other).claim_before(queued->second.rank);
  return rank ? std::optional(order_.ticket_at(*rank)) : std::nullopt;
}

// A payment that awaits approval holds no cash, or single requests would wait for its approver.
plan::Cash Admission::cash_of(Ticket ticket) const {
  const Pairs::Link* link = pairs_.link_of(ticket);
  if (link == nullptr) {
    const auto is_due = [this](const Pairs::Link& each) {
      return is_queued_and_approved(each.pay);
    };
    return std::ranges::any_of(pairs_.links_to(ticket), is_due) ? plan::Cash::for_payment
                                                                : plan::Cash::common;
  }
  if (!is_queued_and_approved(ticket) || link->stage == Pairs::Stage::drawn) {
    return plan::Cash::common;
  }
  return link->stage == Pairs::Stage::drawing ? plan::Cash::awaited : plan::Cash::funded;
}

bool Admission::is_queued_and_approved(Ticket ticket) const {
  const auto queued = queued_.find(ticket);
  return queued != queued_.end() && !queued->second.record->state().is_held;
}

bool Admission::must_fit(Ticket ticket) const {
  const auto queued = queued_.find(ticket);
  return queued != queued_.end() &&
         must_fit_line(from_wallet(queued->second.record->request().operation));
}

std::optional<Outcome> Admission::refusal_of(Ticket ticket) const {
  if (pairs_.unpaid().contains(ticket)) return Outcome::withdrawn;
  const Queued& queued = queued_.at(ticket);
  return refusal_on_line(book_, queues_.at(queued.other).at(queued.rank).request);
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
  return queue != queues_.end() &&
         queue->second.has_later_switch(request.operation, order_.rank_of(ticket));
}

}  // namespace pledger::pool
