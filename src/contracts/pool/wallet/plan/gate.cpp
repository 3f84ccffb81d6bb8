#include "contracts/pool/wallet/plan/gate.h"

#include <ranges>

#include "base/check.h"

namespace pledger::pool::plan {
namespace {

// How many rows wait in the line, shared among the files and floods. The further the planner sees,
// the more rows for one counterparty it finds, and the more refusals one seal makes certain.
constexpr size_t kWaitingRows = 2048;

// A row that awaits approval may take this, or nothing. A release may lose its share of a cut.
Undecided undecided(const Want& row) {
  if (row.ruling || (row.is_held && !row.in_file)) return {};
  const bool keeps_share = row.request.operation != Operation::release;
  const Sums change = row.change() + (keeps_share ? Sums::of(row.reserved) : Sums{});
  return {change.gains(), change.losses()};
}

bool moves_money(const Want& row) { return undecided(row) != Undecided{} || row.ruling; }

}  // namespace

void Gate::enter(Want want, Backlog& line) {
  const auto in_line = line.entries().find(want.ticket);
  const bool was_single = in_line != line.entries().end() && !in_line->second.is_row;
  if (in_line != line.entries().end()) want.place = in_line->second.want.place;
  if (const Want* kept = find_kept(want.ticket); kept && kept->place) want.place = kept->place;
  erase(want.ticket, line);
  newest_ = std::max(newest_, want.ticket);

  // A row whose outcome is fixed need not wait for the others of its file.
  if (want.ruling) want.in_file = false;
  Lane& lane = lanes_[want.lane_id()];
  const bool has_gone_ahead = was_single || want.was_sent() ||
                              want.place.value_or(Place{want.ticket}) != Place{want.ticket};
  const bool is_flooded =
      lane.has_due() || !lane.rows.empty() || lane.singles.size() >= kMaxRequestsPerTx;
  if (want.is_held || want.in_file || (is_flooded && !has_gone_ahead)) {
    const Ticket ticket = want.ticket;
    const bool cannot_wait = (want.was_sent() || want.cash == Cash::funded) && !want.is_held;
    keep(std::move(want), line);
    if (cannot_wait) pass(lane, ticket, line);
    return;
  }
  if (!want.place) {
    want.place = place_for(want, line);
    if (want.place != Place{want.ticket}) changes_.places.emplace_back(want.ticket, *want.place);
  }
  lane.singles.insert(want.ticket);
  singles_.emplace(*want.place, want.ticket);
  const Undecided kept_before = lane.kept_before(want.ticket);
  line.enter({.want = std::move(want), .kept_before = kept_before});
}

// Rows that have started were allowed to overtake earlier ones because the balance covered both.
// So a single request stands behind those that it competes with, or a file could lose its order.
// It also stays behind its own clerk's requests, and other single ones that it competes with.
Place Gate::place_for(const Want& single, const Backlog& line) const {
  // A restart may give a ticket out again, behind which a request has already been sent.
  const bool is_last = single.ticket == newest_ && !singles_.empty();
  const Place back =
      is_last ? std::max(Place{single.ticket}, singles_.rbegin()->first) : Place{single.ticket};
  if (open_rows_ == 0) return back;
  const Sums takes = single.change().losses();
  Place place;
  for (size_t part = 0; part < Sums::kParts; ++part) {
    if (takes[part] > 0) place.behind = std::max(place.behind, started_[part]);
  }
  for (const auto& [other_place, ticket] : std::views::reverse(singles_)) {
    if (other_place <= place) break;
    const Want& other = line.entries().at(ticket).want;
    if (other.lane == single.lane || other.change().losses().overlaps(takes)) place = other_place;
  }
  return std::min(place, back);
}

void Gate::erase(Ticket ticket, Backlog& line) {
  LaneId id;
  if (kept_in_.contains(ticket)) {
    id = take_out(ticket, line).lane_id();
  } else if (const auto found = line.entries().find(ticket); found != line.entries().end()) {
    id = found->second.want.lane_id();
    open_rows_ -= lanes_.at(id).rows.erase(ticket);
    lanes_.at(id).singles.erase(ticket);
    singles_.erase(found->second.rank());
    line.erase(ticket);
  } else {
    return;
  }
  const Lane& lane = lanes_.at(id);
  if (lane.kept.empty() && lane.rows.empty() && lane.singles.empty()) lanes_.erase(id);
}

void Gate::set_reserved(Ticket ticket, const Balances& reserved, Backlog& line) {
  Want* kept = find_kept(ticket);
  Want& want = kept ? *kept : line.at(ticket).want;
  PLEDGER_CHECK(want.request.operation == Operation::release);
  want.reserved = reserved;
}

void Gate::set_cash(Ticket draw, Cash cash, const std::optional<LedgerRequest>& payment,
                    Backlog& line) {
  if (!kept_in_.contains(draw)) return line.set_cash(draw, cash, payment);
  Want want = take_out(draw, line);
  want.cash = cash;
  want.payment = payment;
  keep(std::move(want), line);
}

Want* Gate::find_kept(Ticket ticket) {
  const auto found = kept_in_.find(ticket);
  return found != kept_in_.end() ? &lanes_.at(found->second).kept.at(ticket) : nullptr;
}

void Gate::keep(Want want, Backlog& line) {
  Lane& lane = lanes_.at(kept_in_[want.ticket] = want.lane_id());
  count_kept(lane, want, true, line);
  lane.kept.emplace(want.ticket, std::move(want));
}

Want Gate::take_out(Ticket ticket, Backlog& line) {
  Lane& lane = lanes_.at(kept_in_.extract(ticket).mapped());
  Want want = std::move(lane.kept.extract(ticket).mapped());
  count_kept(lane, want, false, line);
  return want;
}

void Gate::count_kept(Lane& lane, const Want& want, bool is_added, Backlog& line) {
  const Undecided open = is_added ? undecided(want) : Undecided{} - undecided(want);
  if (want.ticket < lane.cursor) lane.before_cursor += open;
  for (const auto* in_line : {&lane.rows, &lane.singles}) {
    if (open == Undecided{}) break;
    for (auto later = in_line->upper_bound(want.ticket); later != in_line->end(); ++later) {
      line.at(*later).kept_before += open;
    }
  }
  if (want.is_held) return;
  absl::btree_set<Ticket>& due = lane.due.at(moves_money(want));
  is_added ? void(due.insert(want.ticket)) : void(due.erase(want.ticket));
  is_added ? ++open_rows_ : --open_rows_;
  lane.has_due() ? void(with_due_.insert(want.lane_id())) : void(with_due_.erase(want.lane_id()));
  if (want.ruling) return;
  totals_.change += is_added ? want.change() : Sums{} - want.change();
  totals_.amounts += is_added ? want.request.amount.cents : -want.request.amount.cents;
}

const Undecided& Gate::Lane::kept_before(Ticket ticket) {
  const auto end = kept.lower_bound(std::max(cursor, ticket));
  for (auto row = kept.lower_bound(std::min(cursor, ticket)); row != end; ++row) {
    before_cursor +=
        cursor < ticket ? undecided(row->second) : Undecided{} - undecided(row->second);
  }
  cursor = ticket;
  return before_cursor;
}

void Gate::let_in(Backlog& line) {
  if (open_rows_ == 0 && started_ != Started{}) resume(changes_.started.emplace());
  const std::vector ids(with_due_.begin(), with_due_.end());
  for (const LaneId& id : ids) {
    const size_t most_waiting = std::max(kWaitingRows / ids.size(), kMaxRequestsPerTx);
    for (const bool moving_money : {true, false}) {
      let_in(lanes_.at(id), moving_money, most_waiting, line);
    }
  }
}

// Only earlier rows count, since later ones may be waiting for one that has just been approved.
// Rows that move no money, such as a stop, queue apart. They never wait for an approval in the
// line, and single requests may be waiting for them.
void Gate::let_in(Lane& lane, bool moving_money, size_t most_waiting, Backlog& line) {
  const absl::btree_set<Ticket>& due = lane.due.at(moving_money);
  size_t waiting = 0;
  for (Ticket counted = 0; !due.empty();) {
    const Ticket next = *due.begin();
    for (auto row = lane.rows.lower_bound(counted); row != lane.rows.end() && *row < next; ++row) {
      const Entry& entry = line.at(*row);
      waiting += !entry.job && moves_money(entry.want) == moving_money ? 1 : 0;
    }
    if (waiting >= most_waiting && next > may_be_in_flight_) return;
    counted = next;
    pass(lane, next, line);
  }
}

void Gate::pass(Lane& lane, Ticket row, Backlog& line) {
  Entry entry{.want = take_out(row, line), .is_row = true};
  entry.want.place = Place{row};
  entry.kept_before = lane.kept_before(row);
  lane.rows.insert(row);
  ++open_rows_;
  line.enter(std::move(entry));
}

void Gate::on_started(const Entry& entry) {
  for (size_t part = 0; part < Sums::kParts; ++part) {
    if (!entry.is_row || entry.change[part] >= 0 || entry.want.ticket <= started_[part]) continue;
    started_[part] = entry.want.ticket;
    changes_.started = started_;
  }
}

bool Gate::keeps_earlier_row(const Entry& entry) const {
  return std::ranges::any_of(with_due_, [&](const LaneId& id) {
    const absl::btree_set<Ticket>& due = lanes_.at(id).due.at(true);
    return !due.empty() && *due.begin() <= entry.want.place->behind;
  });
}

}  // namespace pledger::pool::plan
