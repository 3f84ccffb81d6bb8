#include "contracts/pool/wallet/open_requests.h"

#include "contracts/pool/rules/wire.h"
#include "contracts/pool/wallet/pairs.h"
#include "wallet/requests/overtaken.h"

namespace pledger::pool {
namespace {

std::map<wallet::Rank, judging::LaneId> seats_of(const wallet::RequestRecord& record) {
  std::map<wallet::Rank, judging::LaneId> seats;
  for (const auto& [file, rank] : record.saved.seats) seats[rank] = {file.value, true};
  for (const auto& [clerk, rank] : record.clerks_seats) seats[rank] = {judging::number_of(clerk)};
  return seats;
}

judging::LaneId lane_of(const wallet::RequestRecord& record) {
  if (record.is_asked_again) return judging::kLostRequests;
  if (record.is_row()) return {record.saved.file.value, /*is_file=*/true};
  return {judging::number_of(record.state().clerk)};
}

}  // namespace

Result<> OpenRequests::load() {
  PLEDGER_TRY(uploads_.load());
  return bindings_.load();
}

// It is blocked, as a seat always is.
judging::Want OpenRequests::want_of(const wallet::RequestRecord& record, wallet::Rank rank,
                                    judging::LaneId lane) const {
  using enum judging::PayKind;
  if (!record.request().details.empty() && needs_completing(from_wallet(record.request()))) {
    return {
        rank, provisional_form_of(record.state()), record.saved.ruling ? plain : in_turn, 0, lane,
        true};
  }
  const wallet::Request& first = record.request();
  if (!record.second) return {rank, from_wallet(first), plain, 0, lane, true};
  // If the store cannot say, the reference's cash will.
  const bool is_only_draw =
      first.round == 0 ||
      host_.find_record(first.operation, first.ref).value_or(nullptr).get() == &record;
  const LedgerRequest payment = from_wallet(record.second->request());
  return {rank, payment, is_only_draw ? with_draw : again, first.round, lane, true};
}

LedgerRequest provisional_form_of(const wallet::RequestState& state) {
  LedgerRequest request = from_wallet(state.request);
  if (!is_wire(request)) return request;
  Details details = unpack_details(request.details).value();
  if (!details.value_date) details.value_date = date_at(state.entered_ms, {});
  request.details = pack(details);
  return as_one_sum(std::move(request));
}

// A request never waits for one of a later rank, or two could wait for each other. So one that a
// row waits for keeps the rank of its entry, or else stands between its draw and that row.
wallet::Rank OpenRequests::first_rank_of(const wallet::RequestRecord& record) {
  if (!is_awaited_by_a_row(record)) return host_.take_rank();
  const wallet::RequestRecord::Saved& saved = record.saved;
  const wallet::Rank at_entry{saved.ticket.value};
  const auto draw = saved.after ? open_.find(*saved.after) : open_.end();
  const auto of_draw = draw != open_.end() ? draw->second.record->saved.rank : std::nullopt;
  if (of_draw < at_entry) return at_entry;
  const wallet::Rank before_row{saved.seats.at(0).rank.value - 1};
  return of_draw < before_row ? before_row : host_.take_rank();  // A recovery ranks a draw anew.
}

void OpenRequests::on_entered(const wallet::RecordView& record) {
  const wallet::RequestRecord::Saved& saved = record->saved;
  if (uploads_.is_overruled(*record)) host_.rule(*record, wallet::Outcome::withdrawn);
  const bool awaits_draw = saved.after && !saved.ruling && open_.contains(*saved.after);
  const bool awaits_approval = saved.state.is_held || awaits_held_draw(*record);
  list(record);
  const bool has_just_started = !saved.rank;
  if (has_just_started) {
    if (awaits_approval) return;
    host_.place(*record, first_rank_of(*record), {});
  }
  ranked_[*saved.rank] = record;

  judging::Want want = want_of(*record, *saved.rank, lane_of(*record));
  if (awaits_draw) want.draw = draw_in_the_lane_of(*record);
  want.is_blocked = awaits_approval || (awaits_draw && !want.draw) || record->awaits_confirmation();
  want.awaits_a_person = awaits_a_person(*record);
  want.is_bound = bindings_.has(record->ticket());
  want.kept_refusal = bindings_.refusal_of(record->ticket());
  if (saved.ruling) want.ruling = from_wallet(*saved.ruling);
  want.admission = saved.admission;
  want.has_just_started = has_just_started;
  // A recovery gives it a new ticket.
  if (!record->is_asked_again) want.ticket = uploads_.entry_of(*record);
  judge_.enter(std::move(want));
  const wallet::RecordView pay = payment_after(*record);
  if (!pay || !open_.contains(pay->ticket())) return;
  if (!pay->saved.rank || judge_.entry_of(*pay->saved.rank).want.is_blocked) on_entered(pay);
}

std::optional<wallet::Rank> OpenRequests::draw_in_the_lane_of(
    const wallet::RequestRecord& pay) const {
  const wallet::RequestRecord& draw = *open_.at(pay.saved.after.value()).record;
  const bool is_above = !pay.second && !draw.second && lane_of(draw) == lane_of(pay) &&
                        draw.request().operation == to_wallet(Operation::draw) &&
                        draw.saved.rank < pay.saved.rank;
  return is_above ? draw.saved.rank : std::nullopt;
}

void OpenRequests::on_seated(const wallet::RecordView& record) {
  if (!open_.contains(record->ticket())) return;
  const auto [rank, lane] = *seats_of(*record).rbegin();
  enter_seat(*record, rank, lane);
}

void OpenRequests::enter_seat(const wallet::RequestRecord& record, wallet::Rank rank,
                              judging::LaneId lane) {
  judging::Want seat = want_of(record, rank, lane);
  seat.awaits_a_person = awaits_a_person(record);
  seat.stands_for = record.saved.rank;
  judge_.enter(std::move(seat));
}

bool OpenRequests::awaits_a_person(const wallet::RequestRecord& record) const {
  return record.state().is_held || awaits_held_draw(record) || record.awaits_confirmation();
}

void OpenRequests::forget(const wallet::RequestRecord& record) {
  const auto open = open_.extract(record.ticket());
  if (!open) return;
  uploads_.on_settled(record);
  bindings_.forget(record.ticket());
  count(open.mapped(), -1);
  for (const auto& [rank, lane] : seats_of(record)) judge_.erase(rank);
  if (const std::optional<wallet::Rank> rank = record.saved.rank) {
    planner_.settle(*rank);
    ranked_.erase(*rank);
  }
}

void OpenRequests::on_settled(const wallet::RequestRecord& record) {
  const wallet::Request& request = record.request();
  if (const auto pair = pool::pair_of(record)) remember_half(host_.store(), request, *pair);
  const auto open = open_.find(record.ticket());
  if (open == open_.end()) return;  // It is the second half of a pair that this wallet sent.
  const Operation operation = open->second.operation;
  const bool was_passed = record.saved.rank && judge_.has_been_passed(*record.saved.rank);
  forget(record);

  if (const wallet::RecordView pay = payment_after(record); pay && !pay->saved.ruling) {
    const bool has_failed = record.state().outcome != wallet::Outcome::committed ||
                            request.amount != pay->request().amount;
    if (has_failed) host_.rule(*pay, wallet::Outcome::withdrawn);
    if (open_.contains(pay->ticket()) &&
        !(pay->saved.rank && judge_.untie(*pay->saved.rank, has_failed))) {
      on_entered(pay);
    }
  }
  if (operation != Operation::draw && operation != Operation::pay) return;
  for (const Operation half : {Operation::draw, Operation::pay}) {
    const wallet::RecordView left = host_.find_unsealed(to_wallet(half), request.ref);
    if (!left || left->is_decided()) continue;
    const bool is_next_try = left->second && left->saved.after == record.ticket() &&
                             !left->saved.ruling && open_.contains(left->ticket());
    const bool is_other_half = left->ticket() == record.ticket();
    if (is_next_try || is_other_half) on_entered(left);
    // It has the place of its pair, which later requests of that lane have gone ahead of.
    if (is_other_half && was_passed && left->saved.rank) judge_.suspect_passing(*left->saved.rank);
  }
}

// They came after all that the image has, and may be any clerk's. A file's rows came with the file.
void OpenRequests::on_forgotten_commits() {
  if (std::exchange(is_an_image_, true)) return;
  for (const auto& [rank, record] : ranked_) {
    if (record->is_from_earlier_run && !record->is_row()) judge_.suspect_passing(rank);
  }
  save_admissions();
}

// A transaction outlives the run that sent it, so after a restart its requests must keep their
// turn.
bool OpenRequests::save_admissions() {
  const auto changes = judge_.take_admissions();
  for (const auto& [rank, admission] : changes) {
    const auto found = ranked_.find(rank);
    if (found == ranked_.end() || found->second->is_decided()) continue;
    const wallet::RecordView record = found->second;
    host_.place(*record, rank, admission);
    if (admission) withdraw_unranked_rivals_of(*record);
  }
  for (const auto& [rank, is_bound] : judge_.take_bindings()) {
    if (const auto found = ranked_.find(rank); found != ranked_.end())
      bindings_.set(found->second->ticket(), is_bound);
  }
  for (const auto& [rank, refusal] : judge_.take_kept_refusals()) {
    if (const auto found = ranked_.find(rank); found != ranked_.end())
      bindings_.keep_refusal(found->second->ticket(), refusal);
  }
  for (const auto& [rank, is_overtaken] : judge_.take_withdrawn()) {
    const auto found = ranked_.find(rank);
    const bool is_a_seat = found == ranked_.end();
    const wallet::RecordView record =
        !is_a_seat ? found->second : (is_overtaken ? unranked_holder_of(rank) : nullptr);
    if (!record || record->is_decided()) continue;
    const bool is_recorded = host_.follower().head()->anchor().format >= ledger::Format::v4;
    const char* overtaker = is_recorded ? wallet::kOvertaken : wallet::kOvertakenUnrecorded;
    host_.rule(*record, wallet::Outcome::withdrawn, is_overtaken ? overtaker : "");
    if (is_a_seat || judge_.entry_of(rank).want.is_blocked) on_entered(record);
  }
  return !changes.empty();
}

// A stop has passed the seat of an acceptance that awaits approval, and so has no rank of its own.
wallet::RecordView OpenRequests::unranked_holder_of(wallet::Rank seat) const {
  for (const auto& [ticket, open] : open_) {
    const wallet::RequestRecord& record = *open.record;
    if (!record.saved.rank && !record.saved.ruling && seats_of(record).contains(seat))
      return open.record;
  }
  return nullptr;
}

// The judge does not know a single request that awaits approval, since that has no rank yet.
// Nor does it know the rows that the desk has yet to get.
void OpenRequests::withdraw_unranked_rivals_of(const wallet::RequestRecord& later) {
  const Operation operation = from_wallet(later.request().operation);
  const bool withdraws = operation == Operation::stop || operation == Operation::terms;
  if (!withdraws || later.saved.ruling || later.is_asked_again) return;
  const LedgerRequest request = from_wallet(later.request());
  const wallet::Ticket came = uploads_.entry_of(later);
  uploads_.overrule(request, came);
  for (const wallet::RecordView& rival : overruled_by(request, came)) {
    if (!rival->saved.rank) withdraw(rival);
  }
}

// A copy of release 0.6, which only format 3 admits, takes the entry for a time. With these values
// it withdraws its open resumptions and terms, and never a stop.
Stamp OpenRequests::stamp_for(const wallet::RequestRecord& record, uint64_t number,
                              ledger::Format format) const {
  const Operation operation = from_wallet(record.request().operation);
  Stamp stamp{record.request().to.value(), number};
  if (operation != Operation::resume) stamp.entry = kMaxKeyValue;
  if (operation == Operation::terms && has_numbered_keys(format))
    stamp.entry = uploads_.position_of(record).value_or(kMaxKeyValue);
  return stamp;
}

// A rival that is on its way has the same stamp, so it cannot commit any more.
void OpenRequests::on_committed_elsewhere(const LedgerRequest& request, const Stamp& stamp) {
  if (request.operation == Operation::resume) return;
  const ledger::Position position =
      request.operation == Operation::terms ? stamp.entry : UINT64_MAX;
  // If this store has the request too, what it took after that one stays. A file's rows share one
  // place of entry, so their own tickets order them.
  const auto twin = host_.find_unsealed(to_wallet(request.operation), request.ref);
  const auto place_of = [this](const wallet::RequestRecord& record) {
    return std::pair(uploads_.entry_of(record), record.ticket());
  };
  constexpr wallet::Ticket kAfterAll{UINT64_MAX};
  uploads_.overrule(request, twin ? uploads_.entry_of(*twin) : kAfterAll, position);
  for (const wallet::RecordView& rival : overruled_by(request, kAfterAll)) {
    if (uploads_.position_of(*rival) > position) continue;
    if (!twin || place_of(*rival) < place_of(*twin)) withdraw(rival);
  }
  save_admissions();
}

std::vector<wallet::RecordView> OpenRequests::overruled_by(const LedgerRequest& request,
                                                           wallet::Ticket came) const {
  std::vector<wallet::RecordView> rivals;
  for (const Operation other : {Operation::resume, Operation::terms}) {
    const auto end = line_changes_.lower_bound({other, request.to.value() + 1, {}});
    for (auto each = line_changes_.lower_bound({other, *request.to, {}}); each != end; ++each) {
      const wallet::RecordView& earlier = open_.at(std::get<wallet::Ticket>(*each)).record;
      if (!earlier->saved.ruling && !earlier->is_decided() && uploads_.entry_of(*earlier) < came &&
          would_undo(*earlier, request.operation)) {
        rivals.push_back(earlier);
      }
    }
  }
  return rivals;
}

void OpenRequests::withdraw(const wallet::RecordView& record) {
  if (record->saved.rank) return judge_.withdraw(*record->saved.rank);
  host_.rule(*record, wallet::Outcome::withdrawn);
  on_entered(record);
}

wallet::RecordView OpenRequests::payment_after(const wallet::RequestRecord& draw) const {
  if (draw.request().operation != to_wallet(Operation::draw)) return nullptr;
  wallet::RecordView pay = host_.find_unsealed(to_wallet(Operation::pay), draw.request().ref);
  return pay && pay->saved.after == draw.ticket() && !pay->state().outcome ? pay : nullptr;
}

bool OpenRequests::is_awaited_by_a_row(const wallet::RequestRecord& record) const {
  const wallet::RecordView pay = payment_after(record);
  return !record.saved.seats.empty() || (pay && (pay->is_row() || is_awaited_by_a_row(*pay)));
}

void OpenRequests::list(const wallet::RecordView& record) {
  const wallet::Request& request = (record->second ? *record->second : *record).request();
  const auto [listed, is_new] = open_.try_emplace(record->ticket());
  if (is_new) uploads_.on_listed(*record);
  is_new ? bindings_.on_listed(*record) : count(listed->second, -1);
  const bool are_seats_right =
      !is_new && listed->second.awaits_a_person == awaits_a_person(*record);
  listed->second = {record,         from_wallet(request.operation), request.to,
                    request.amount, record->state().is_held,        awaits_a_person(*record)};
  count(listed->second, 1);
  if (are_seats_right) return;
  for (const auto& [rank, lane] : seats_of(*record)) enter_seat(*record, rank, lane);
}

void OpenRequests::count(const Open& open, int sign) {
  if (open.to && (open.operation == Operation::accept || open.operation == Operation::grant)) {
    auto& sums = open.operation == Operation::accept ? accepting_ : granting_;
    sums[*open.to] += sign * judging::Cents(open.amount.cents);
    if (sums[*open.to] == 0) sums.erase(*open.to);
  } else if (open.operation == Operation::release || is_stamped(open.operation)) {
    const std::tuple change(open.operation, open.to.value(), open.record->ticket());
    sign > 0 ? void(line_changes_.insert(change)) : void(line_changes_.erase(change));
  }
}

// A row that is not admitted yet does not count, since other requests overtake it.
bool OpenRequests::has_under_way(Operation operation, MemberId to,
                                 std::optional<wallet::Rank> after) const {
  const std::ranges::subrange listed(line_changes_.lower_bound({operation, to, {}}),
                                     line_changes_.lower_bound({operation, to + 1, {}}));
  return std::ranges::any_of(listed, [&](const auto& each) {
    const auto& saved = open_.at(std::get<wallet::Ticket>(each)).record->saved;
    return saved.rank > after && !saved.ruling &&
           (saved.file == wallet::kNoFile || saved.admission);
  });
}

bool OpenRequests::awaits_held_draw(const wallet::RequestRecord& pay) const {
  const auto draw =
      pay.saved.after && !pay.saved.ruling ? open_.find(*pay.saved.after) : open_.end();
  return draw != open_.end() && draw->second.is_held;
}

judging::Cents OpenRequests::granting(MemberId borrower) const {
  const auto found = granting_.find(borrower);
  return found != granting_.end() ? found->second : 0;
}

judging::Cents OpenRequests::accepting(MemberId borrower) const {
  const auto found = accepting_.find(borrower);
  return found != accepting_.end() ? found->second : 0;
}

}  // namespace pledger::pool
