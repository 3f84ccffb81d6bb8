#include "wallet/recovery/lost_transfers.h"

namespace pledger::wallet {
namespace {

constexpr std::string_view kArrivalsTable = "arrivals.1";     // By old spot and epoch.
constexpr std::string_view kMovesTable = "arrivals_moves.1";  // By old spot.
constexpr std::string_view kLateTable = "arrivals_late.1";    // By old spot.

struct Move {
  ledger::Epoch epoch = 0;
  TransferSpot to;
};

Request as_request(const Transfer& one) {
  return {one.operation, one.ref, one.amount, one.from, 0, one.details};
}

constexpr std::pair<int64_t, TransferSpot> kFirstTurn{INT64_MIN, {}};

}  // namespace

Result<> LostTransfers::load() {
  const auto moves = store_.list(kMovesTable);
  PLEDGER_TRY(moves);
  for (const Row& row : *moves) {
    const auto was = decode<Spot>(row.key);
    const auto move = decode<Move>(row.value);
    if (!was || !move) return fail(damaged_store());
    moved_from_[move->to] = *was;
  }
  const auto late = store_.list_as<Lost>(kLateTable);
  PLEDGER_TRY(late);
  for (const Lost& lost : *late) late_.emplace(likeness_of(lost.transfer), lost);
  return store_.list_as<Lost>(kArrivalsTable).map([this](std::vector<Lost>&& all) {
    for (Lost& lost : all) index(std::move(lost));
  });
}

void LostTransfers::on_lost(ledger::Epoch epoch, ledger::Position position, Transfer transfer) {
  Lost lost{advance(last_lost_, position), epoch, std::move(transfer)};
  save(lost);
  index(std::move(lost));
}

void LostTransfers::note_loss(ledger::Epoch epoch, ledger::Position position) {
  lost_by_[position] = std::max(lost_by_[position], epoch);
}

LostTransfers::Turn LostTransfers::turn_of(ledger::Position position) const {
  if (position == 0) return {kFirstTurn.first, 0};
  const auto found = lost_by_.find(position);
  return {found != lost_by_.end() ? -int64_t{found->second} : 0, position};
}

bool LostTransfers::on_arrived(ledger::Position position, const Transfer& transfer,
                               const std::function<Transfer(const Transfer& lost)>& as_then) {
  const Spot spot = advance(last_arrived_, position);
  const Likeness likeness = likeness_of(transfer);
  const auto arrive = [&](Lost& lost) {
    lost.now = spot;
    lost.has_changed =
        !catalogue_.same_content(as_request(lost.transfer), as_request(as_then(lost.transfer)));
    if (lost.has_changed || lost.was == spot) return;
    store_.put(kMovesTable, encode(lost.was), encode(Move{lost.epoch, spot}));
    moved_from_[spot] = lost.was;
  };
  if (const auto oldest = awaited_.lower_bound({likeness, kFirstTurn});
      oldest != awaited_.end() && oldest->first == likeness) {
    Lost& lost = lost_.at(name_of(oldest->second));
    arrive(lost);
    came_from_[spot] = lost.was;
    save(lost);
    end_wait_for(lost);
  } else if (const auto late = late_.lower_bound(likeness);
             late != late_.end() && late->first == likeness) {
    arrive(late->second);
    store_.erase(kLateTable, ordered_key(late->second.was.position, late->second.was.index));
    late_.erase(late);
  } else {
    return false;
  }
  return true;
}

void LostTransfers::stop_awaiting(MemberId from,
                                  absl::FunctionRef<bool(const Transfer&)> is_meant) {
  for (auto next = awaited_by_sender_.lower_bound({from, kFirstTurn});
       next != awaited_by_sender_.end() && next->first == from;) {
    const Name name = name_of(next++->second);
    const Lost& lost = lost_.at(name);
    if (!is_meant(lost.transfer)) continue;
    end_wait_for(lost);
    store_.erase(kArrivalsTable, encode(lost.was, lost.epoch));
    keep_as_late(lost);
    lost_.erase(name);
  }
}

void LostTransfers::end_wait_for(const Lost& lost) {
  const InTurn turn = in_turn({lost.was, lost.epoch});
  awaited_.erase({likeness_of(lost.transfer), turn});
  awaited_in_order_.erase(turn);
  awaited_by_sender_.erase({lost.transfer.from, turn});
}

void LostTransfers::keep_as_late(const Lost& lost) {
  store_.put(kLateTable, ordered_key(lost.was.position, lost.was.index), encode(lost));
  late_.emplace(likeness_of(lost.transfer), lost);
}

void LostTransfers::clear() {
  for (const auto& [name, lost] : std::exchange(lost_, {})) {
    store_.erase(kArrivalsTable, encode(lost.was, lost.epoch));
    if (!lost.now) keep_as_late(lost);
  }
  awaited_.clear();
  awaited_in_order_.clear();
  awaited_by_sender_.clear();
  came_from_.clear();
  lost_by_.clear();
}

Result<LostTransfers::Spot> LostTransfers::find(Spot was) const {
  for (auto next = lost_.lower_bound({was, 0}); next != lost_.end() && next->second.was == was;) {
    const Lost& lost = next->second;
    if (!lost.now) return fail(kAwaited, "its sender has yet to ask for it again");
    if (lost.has_changed) return fail("conflict", "it has come back on other terms");
    was = *lost.now;
    next = lost_.upper_bound({was, lost.epoch});
  }
  return was;
}

// The survivors may have swapped two transfers, so each recovery counts once.
Result<LostTransfers::Spot> LostTransfers::last_known(const Store& store, Spot was) {
  for (std::optional<ledger::Epoch> last;;) {
    const auto move = store.get_as<Move>(kMovesTable, encode(was));
    PLEDGER_TRY(move);
    if (!*move || (*move)->epoch <= last) return was;
    last = (*move)->epoch;
    was = (*move)->to;
  }
}

std::vector<LostTransfers::Spot> LostTransfers::spots_of(Spot now) const {
  std::vector spots{now};
  for (auto from = moved_from_.find(now); from != moved_from_.end(); from = moved_from_.find(now)) {
    spots.push_back(from->second);
    if (std::exchange(now, from->second) <= from->second) break;  // The survivors moved it up.
  }
  return spots;
}

bool LostTransfers::came_after(Spot now, ledger::Position was_at) const {
  while (came_from_.contains(now) || moved_from_.contains(now)) {
    const Spot from = (came_from_.contains(now) ? came_from_ : moved_from_).at(now);
    if (turn_of(from.position).first > turn_of(was_at).first) break;  // An earlier ledger.
    if (std::exchange(now, from) <= from) break;                      // The survivors moved it up.
  }
  return now.position > was_at;
}

bool LostTransfers::awaits_any_before(ledger::Position position) const {
  return !awaited_in_order_.empty() && *awaited_in_order_.begin() < first_at(position);
}

bool LostTransfers::awaits(MemberId from, ledger::Position before,
                           absl::FunctionRef<bool(const Spot&, const Transfer&)> is_meant) const {
  return std::any_of(awaited_by_sender_.lower_bound({from, kFirstTurn}),
                     awaited_by_sender_.lower_bound({from, first_at(before)}),
                     [&](const auto& one) {
                       const Lost& lost = lost_.at(name_of(one.second));
                       return is_meant(lost.was, lost.transfer);
                     });
}

bool LostTransfers::is_missing(Spot was) const {
  return awaited_in_order_.contains({turn_of(was.position).first, was}) ||
         std::ranges::any_of(late_, [&](const auto& one) { return one.second.was == was; });
}

bool LostTransfers::lacks(MemberId from, Operation operation,
                          absl::FunctionRef<bool(const Transfer&)> is_meant) const {
  for (auto each = late_.lower_bound({from, operation, {}, {}}); each != late_.end(); ++each) {
    const Transfer& transfer = each->second.transfer;
    if (transfer.from != from || transfer.operation != operation) break;
    if (is_meant(transfer)) return true;
  }
  return awaits(from, UINT64_MAX, [&](const Spot&, const Transfer& transfer) {
    return transfer.operation == operation && is_meant(transfer);
  });
}

void LostTransfers::for_each_awaited(
    const std::function<void(ledger::Position, const Transfer&)>& visit) const {
  for (const InTurn& one : awaited_in_order_)
    visit(one.second.position, lost_.at(name_of(one)).transfer);
}

LostTransfers::Spot LostTransfers::advance(std::optional<Spot>& last, ledger::Position position) {
  last = {position, uint8_t(last && last->position == position ? last->index + 1 : 0)};
  return *last;
}

void LostTransfers::index(Lost lost) {
  const Name name{lost.was, lost.epoch};
  note_loss(lost.epoch, lost.was.position);
  if (lost.now) {
    came_from_[*lost.now] = lost.was;
  } else {
    awaited_.emplace(likeness_of(lost.transfer), in_turn(name));
    awaited_in_order_.insert(in_turn(name));
    awaited_by_sender_.emplace(lost.transfer.from, in_turn(name));
  }
  lost_.emplace(name, std::move(lost));
}

void LostTransfers::save(const Lost& lost) {
  store_.put(kArrivalsTable, encode(lost.was, lost.epoch), encode(lost));
}

}  // namespace pledger::wallet
