#include "contracts/pool/wallet/judge/docket.h"

#include "base/check.h"
#include "contracts/pool/rules/batch.h"
#include "contracts/pool/wallet/judge/limits.h"

namespace pledger::pool::judging {

Sums Want::change(bool redraws) const {
  const Balances drawn = kind == PayKind::with_draw || redraws
                             ? change_for_sender(Operation::draw, request.amount)
                             : Balances{};
  return Sums::of(change_for_sender(request.operation, request.amount) + drawn);
}

bool Want::is_plain() const {
  using enum Operation;
  return request.operation == draw || request.operation == repay || request.operation == grant;
}

bool Entry::is_overtaken() const { return came_bound || lane->last_committed > place(); }

bool Entry::may_be_overtaken() const {
  return lane->on_their_way.upper_bound(place()) != lane->on_their_way.end();
}

bool Entry::follows_one_apart() const {
  return !lane->apart.empty() && *lane->apart.begin() < want.rank;
}

void Docket::add(Want want) {
  const Rank rank = want.rank;
  Lane& lane = lanes_[want.lane];
  const auto [at, is_new] = entries_.emplace(rank, Entry{std::move(want), &lane});
  PLEDGER_CHECK(is_new);
  Entry& entry = at->second;
  const bool floods = rank > lane.newest && lane.waiting_singles >= kLimits.waiting_singles;
  entry.is_row = entry.want.lane.is_file || floods;
  entry.arrival = ++arrivals_;
  entry.is_resumed = entry.want.admission.has_value();
  if (entry.is_resumed) next_turn_ = std::max(next_turn_, entry.want.admission->turn.next());
  ++lane.entries;
  lane.undecided.emplace_hint(lane.undecided.end(), rank, &entry);
  if (entry.want.awaits_a_person) lane.awaiting_persons.insert(rank);
  entry.came_bound = entry.want.is_bound;
  if (entry.came_bound) bound_.emplace(rank, &entry);
  if (entry.want.kept_refusal) kept_.emplace(rank, &entry);
  if (entry.want.draw) tied_draws_.emplace(*entry.want.draw, &entry);
  lane.newest = std::max(lane.newest, rank);
  put_on(entry);
}

// It must be off the docket.
void Docket::erase(Entry& entry) {
  entry.lane->undecided.erase(entry.want.rank);
  entry.lane->awaiting_persons.erase(entry.want.rank);
  if (entry.want.is_bound) bound_.erase(entry.want.rank);
  if (entry.want.kept_refusal) kept_.erase(entry.want.rank);
  untie(entry);
  if (--entry.lane->entries == 0) lanes_.erase(entry.want.lane);
  entries_.erase(Rank(entry.want.rank));
}

void Docket::untie(Entry& payment) {
  const std::optional<Rank> draw = std::exchange(payment.want.draw, std::nullopt);
  if (!draw) return;
  auto tie = tied_draws_.lower_bound(*draw);
  while (tie->second != &payment) ++tie;
  tied_draws_.erase(tie);
}

std::optional<MemberId> Docket::counterparty_of(const Want& want) const {
  const auto tie = tied_draws_.find(want.rank);
  const bool is_followed = tie != tied_draws_.end() && !tie->second->want.is_blocked;
  return is_followed ? tie->second->want.request.to : want.request.to;
}

Entry* Docket::find(Rank rank) {
  const auto found = entries_.find(rank);
  return found != entries_.end() ? &found->second : nullptr;
}

bool Docket::is_behind_a_person(const Entry& entry) const {
  const auto& persons = entry.lane->awaiting_persons;
  if (!persons.empty() && *persons.begin() <= entry.want.rank) return true;
  const auto own = entry.want.stands_for ? entries_.find(*entry.want.stands_for) : entries_.end();
  return own != entries_.end() && is_behind_a_person(own->second);
}

void Docket::set_bound(Entry& entry, bool is_bound) {
  if (entry.want.lane == kLostRequests) return;
  if (std::exchange(entry.want.is_bound, is_bound) == is_bound) return;
  is_bound ? void(bound_.emplace(entry.want.rank, &entry)) : void(bound_.erase(entry.want.rank));
  bindings_.emplace_back(entry.want.rank, is_bound);
}

void Docket::keep_refusal(Entry& entry, std::optional<Outcome> refusal) {
  if (std::exchange(entry.want.kept_refusal, refusal) == refusal) return;
  refusal ? void(kept_.emplace(entry.want.rank, &entry)) : void(kept_.erase(entry.want.rank));
  kept_refusals_.emplace_back(entry.want.rank, refusal);
}

void Docket::admit(Entry& entry) {
  if (entry.want.admission) return;
  take_off(entry);
  entry.want.admission = {next_turn_.take()};
  changes_.emplace_back(entry.want.rank, entry.want.admission);
  put_on(entry);
}

void Docket::mark_as_early(Entry& entry, bool was_sent) {
  entry.is_early = true;
  entry.want.admission.value().only_as = uint8_t(entry.result | (was_sent ? kWasSent : 0));
  if (!changes_.empty() && changes_.back().first == entry.want.rank) changes_.pop_back();
  changes_.emplace_back(entry.want.rank, entry.want.admission);
}

// A lane's single requests are taken up before its rows, so none of them may be later than a row.
void Docket::put_on(Entry& entry) {
  const Want& want = entry.want;
  Lane& lane = *entry.lane;
  entry.is_row |= !lane.rows.empty() && lane.rows.begin()->first < want.rank;
  if (!want.admission && want.rank <= lane.last_single) entry.is_row = false;
  count(entry, 1);
  if (want.admission) {
    PLEDGER_CHECK(admitted_.emplace(want.admission->turn, &entry).second);
  } else if (entry.is_row) {
    PLEDGER_CHECK(lane.rows.emplace(want.rank, &entry).second);
    with_rows_.emplace(want.lane, &lane);
    if (want.rank < lane.cursor.at) lane.cursor = {};
  } else {
    PLEDGER_CHECK(singles_.emplace(want.rank, &entry).second);
    lane.last_single = std::max(lane.last_single, std::optional(want.rank));
  }
}

void Docket::take_off(Entry& entry) {
  const Want& want = entry.want;
  Lane& lane = *entry.lane;
  count(entry, -1);
  if (want.admission) {
    PLEDGER_CHECK(admitted_.erase(want.admission->turn) == 1);
    return;
  }
  PLEDGER_CHECK((entry.is_row ? lane.rows : singles_).erase(want.rank) == 1);
  if (lane.rows.empty() || lane.rows.begin()->first >= lane.cursor.at) lane.cursor = {};
  if (lane.rows.empty()) with_rows_.erase(want.lane);
}

void Docket::send_back(Entry& entry) {
  take_off(entry);
  entry.want.admission.reset();
  entry.is_early = entry.is_resumed = false;
  entry.is_row = entry.want.lane.is_file;
  changes_.emplace_back(entry.want.rank, std::nullopt);
  put_on(entry);
}

void Docket::bring_forward(bool has_singles) {
  for (const auto lanes = with_rows_; const auto& [id, lane] : lanes) {
    auto& [first, jobs] = lane->passed_over;
    if (std::exchange(first, lane->rows.begin()->first) != lane->rows.begin()->first) jobs = 0;
    jobs += has_singles ? 1 : 0;
    if (id.is_file && jobs < kLimits.jobs_passing_a_file) continue;
    while (!lane->rows.empty() && lane->waiting_singles < kLimits.waiting_singles) {
      Entry& entry = *lane->rows.begin()->second;
      take_off(entry);
      lane->cursor = {};
      entry.is_row = false;
      put_on(entry);
    }
  }
}

void Docket::on_change() {
  for (const auto& [id, lane] : with_rows_) lane->cursor.is_stale = true;
}

std::vector<Lane*> Docket::lanes_in_turn() {
  std::vector<Lane*> lanes;
  for (const auto& [id, lane] : with_rows_) {
    const Lane::Cursor& cursor = lane->cursor;
    if (cursor.is_stale && cursor.has_passed_dependents && lane->rows.rbegin()->first < cursor.at) {
      lane->cursor = {};
    }
    lanes.push_back(lane);
  }
  std::ranges::stable_sort(lanes, {}, &Lane::last_served);
  return lanes;
}

size_t Docket::waiting_near(MemberId counterparty) const {
  constexpr uint64_t kReach = 1024;
  const size_t unaddressed = waiting_ - waiting_with_counterparty_;
  const auto found = by_counterparty_.find(counterparty);
  if (found == by_counterparty_.end()) return unaddressed;
  if (found->second.size() >= kMaxRequestsPerTx) return unaddressed + found->second.size();
  return unaddressed + std::ranges::count_if(found->second, [this](Rank rank) {
           const Entry& entry = entries_.at(rank);
           if (!entry.is_row || entry.want.admission) return true;
           const Rank first = std::max(entry.lane->cursor.at, entry.lane->rows.begin()->first);
           return rank.value < first.value + kReach;
         });
}

std::vector<Entry*> Docket::rivals_of(const Entry& later, Precedence precedence) const {
  std::vector<Entry*> rivals;
  const Want& want = later.want;
  const bool accepts = want.request.operation == Operation::accept;
  const std::optional<MemberId> line = accepts ? want.request.to : line_switched_by(want.request);
  if (!line || want.ruling) return rivals;
  for (const auto& [key, earlier] :
       std::ranges::subrange(switches_.lower_bound({*line, {}, {}}),
                             switches_.lower_bound({*line, want.ticket, {}}))) {
    // No request waits for one of a later rank, or two could wait for each other.
    const bool counts = earlier->want.rank < want.rank ? earlier->lane != later.lane
                                                       : precedence != Precedence::waits;
    if (counts && precedence_of(want.request, earlier->want.request) == precedence)
      rivals.push_back(earlier);
  }
  return rivals;
}

std::vector<Entry*> Docket::passed_by_stop(const Entry& later) {
  std::vector<Entry*> passed;
  if (!later.want.is_stop()) return passed;
  const auto& lane = later.lane->undecided;
  for (const auto& [rank, place] :
       std::ranges::subrange(lane.begin(), lane.lower_bound(later.want.rank))) {
    const LedgerRequest& request = place->want.request;
    if (request.to != later.want.request.to ||
        (request.operation != Operation::accept && request.operation != Operation::resume)) {
      continue;
    }
    Entry* entry = place->want.stands_for ? find(*place->want.stands_for) : place;
    if (entry != nullptr && !entry->want.admission && !entry->want.ruling) passed.push_back(entry);
  }
  return passed;
}

void Docket::count(Entry& entry, int sign) {
  const Want& want = entry.want;
  if (const auto line = line_switched_by(want.request); line && !want.admission && !want.ruling) {
    const std::tuple key(*line, want.ticket, want.rank);
    sign > 0 ? void(switches_.emplace(key, &entry)) : void(switches_.erase(key));
  }
  entry.lane->passed_by.clear();
  if (!entry.is_row) entry.lane->waiting_singles += sign;
  if (want.is_blocked) return;
  waiting_ += sign;
  if (entry.is_row) waiting_rows_ += sign;
  waiting_by_operation_.at(size_t(want.request.operation)) += sign;
  if (const std::optional<MemberId> to = want.request.to) {
    waiting_with_counterparty_ += sign;
    auto& ranks = by_counterparty_[*to];
    sign > 0 ? void(ranks.insert(want.rank)) : void(ranks.erase(want.rank));
    if (ranks.empty()) by_counterparty_.erase(*to);
  }
  if (want.ruling) return;
  sign > 0 ? totals_.change += want.change() : totals_.change -= want.change();
  totals_.amounts += sign * Cents(want.request.amount.cents);
}

}  // namespace pledger::pool::judging
