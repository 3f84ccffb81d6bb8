#include "contracts/pool/wallet/returned_cash.h"

#include <set>

#include "contracts/pool/wallet/judge/rules.h"
#include "contracts/pool/wallet/upgrade/pairs_upgrade.h"

namespace pledger::pool {
namespace {

constexpr std::string_view kReturnedCashTable = "returned_cash.2";       // By number.
constexpr std::string_view kReturnsReadTable = "returned_cash_begun.2";  // It has one row.
// By reference: the round of the draw that has been counted. Cash that is spent stays spent.
constexpr std::string_view kCountedDrawsTable = "counted_draws.1";
// By reference: the position of a transaction that repaid it and then drew it.
constexpr std::string_view kRepaidFirstTable = "repaid_first.1";

const wallet::Transfer* return_in(const wallet::HistoryLine& line) {
  const auto* got = std::get_if<wallet::Transfer>(&line.what);
  const bool is_return =
      got != nullptr && (got->operation == to_wallet(Operation::return_payment) ||
                         got->operation == to_wallet(Operation::cancel));
  return is_return && !line.about.empty() ? got : nullptr;
}

}  // namespace

Result<> ReturnedCash::load() {
  const auto has_begun = store_.get(kReturnsReadTable, {0});
  PLEDGER_TRY(has_begun);
  if (!*has_begun)
    return read_old_returns(store_, *this).map([this] { store_.put(kReturnsReadTable, {0}, {0}); });
  return store_.list_as<Kept>(kReturnedCashTable).map([this](const std::vector<Kept>& all) {
    for (const Kept& kept : all) remember(kept);
  });
}

std::vector<std::string> ReturnedCash::apply(ledger::Position position, Lines lines, Amount cash) {
  std::vector<std::pair<std::string, Amount>> unpaid;  // With what came back.
  std::set<std::string_view> repaid;
  for (const wallet::HistoryLine& line : lines) {
    if (const auto* back = return_in(line)) unpaid.emplace_back(line.about, back->amount);
    const auto* own = std::get_if<wallet::Decision>(&line.what);
    if (own == nullptr) continue;
    const auto& [request, outcome] = *own;
    const bool is_payment = request.operation == to_wallet(Operation::pay);
    if (outcome != wallet::Outcome::committed) {
      if (is_payment) unpaid.emplace_back(request.ref, Amount{});
    } else if (is_payment || request.operation == to_wallet(Operation::repay)) {
      spend(request.ref, request.amount);
      if (!is_payment) repaid.insert(request.ref);
    } else if (request.operation == to_wallet(Operation::draw) && repaid.contains(request.ref)) {
      store_.put(kRepaidFirstTable, encode(request.ref), encode(position));
    }
  }
  while (!kept_.empty() && total_ > cash) spend(kept_.begin()->second.ref, total_ - cash);

  std::vector<std::string> refs;
  for (const auto& [ref, back] : unpaid) {
    const Kept kept = work_out(ref, back, position, lines, cash);
    if (Kept before = kept_for(judging::number_of(ref)); kept.amount > before.amount) {
      save(kept);
      refs.push_back(ref);
    } else if (before.amount > Amount{}) {
      before.drawn = kept.drawn;  // A plain payment may have come back before there was a draw.
      save(before);
    }
  }
  return refs;
}

ReturnedCash::Kept ReturnedCash::work_out(const std::string& ref, Amount back,
                                          ledger::Position position, Lines lines, Amount cash) {
  const Amount before = left_for(judging::number_of(ref));
  const Amount most = before + cash - total_;
  Kept kept{kept_.empty() ? 0 : kept_.rbegin()->first + 1, ref, std::min(before + back, most)};
  const auto draw = last_commit(Operation::draw, ref, position, lines);
  if (!draw) return kept;
  Amount owed = kept.drawn = draw->request.amount;
  const auto repayment = last_commit(Operation::repay, ref, position, lines);
  if (repayment && !came_before(*repayment, *draw)) owed -= repayment->request.amount;
  kept.amount = std::min(kept.amount, owed);

  const auto counted = store_.get_as<uint16_t>(kCountedDrawsTable, encode(ref));
  if (!counted || *counted == draw->request.round) return kept;
  store_.put(kCountedDrawsTable, encode(ref), encode(draw->request.round));
  if (owed <= most) kept.amount = owed;
  return kept;
}

bool ReturnedCash::came_before(const wallet::RequestState& repayment,
                               const wallet::RequestState& draw) const {
  if (repayment.position != draw.position) return repayment.position < draw.position;
  const auto repaid_first =
      store_.get_as<ledger::Position>(kRepaidFirstTable, encode(draw.request.ref));
  return !repaid_first || *repaid_first == draw.position;
}

bool ReturnedCash::has_more_to_repay(const wallet::RequestState& repayment) const {
  const std::string& ref = repayment.request.ref;
  if (repayment.request.operation != to_wallet(Operation::repay) ||
      repayment.outcome != wallet::Outcome::committed) {
    return false;
  }
  // A recovery asks again for a later round, even if the cash has gone since that was entered.
  const wallet::RecordView later = host_.find_unsealed(repayment.request.operation, ref);
  const bool was_entered = later && later->request().round > repayment.request.round;
  if (!was_entered && left_for(judging::number_of(ref)) == Amount{}) return false;
  const auto draw = last_commit(Operation::draw, ref, UINT64_MAX, {});
  if (!draw || draw->request.round == 0) return false;
  // The book has a draw from its receipt on. Until its seal, the cash is still an earlier draw's.
  const wallet::RecordView unsealed = host_.find_unsealed(to_wallet(Operation::draw), ref);
  if (unsealed && unsealed->request().round == draw->request.round) return false;
  const auto newest = last_commit(Operation::repay, ref, UINT64_MAX, {});
  return came_before(newest.value_or(repayment), *draw);
}

// The wallet's book lacks the transaction at hand, and has later ones if it is being read again.
std::optional<wallet::RequestState> ReturnedCash::last_commit(Operation operation,
                                                              const std::string& ref,
                                                              ledger::Position position,
                                                              Lines lines) const {
  for (const wallet::HistoryLine& line : lines) {
    const auto* own = std::get_if<wallet::Decision>(&line.what);
    if (own != nullptr && own->outcome == wallet::Outcome::committed &&
        own->request.operation == to_wallet(operation) && own->request.ref == ref) {
      return wallet::RequestState{.request = own->request, .position = position};
    }
  }
  const auto record = host_.find_record(to_wallet(operation), ref).value_or(nullptr);
  const bool had_committed = record && record->state().outcome == wallet::Outcome::committed &&
                             record->state().position <= position;
  return had_committed ? std::optional(record->state()) : std::nullopt;
}

ReturnedCash::Kept ReturnedCash::kept_for(uint64_t ref) const {
  const auto found = numbers_.find(ref);
  return found != numbers_.end() ? kept_.at(found->second) : Kept();
}

void ReturnedCash::spend(const std::string& ref, Amount amount) {
  Kept kept = kept_for(judging::number_of(ref));
  if (kept.amount == Amount{}) return;
  kept.amount -= std::min(kept.amount, amount);
  save(kept);
}

void ReturnedCash::save(const Kept& kept) {
  if (const auto number = numbers_.extract(judging::number_of(kept.ref))) {
    total_ -= kept_.extract(number.mapped()).mapped().amount;
    store_.erase(kReturnedCashTable, wallet::ordered_key(number.mapped()));
  }
  if (kept.amount == Amount{}) return;
  remember(kept);
  store_.put(kReturnedCashTable, wallet::ordered_key(kept.number), encode(kept));
}

void ReturnedCash::remember(const Kept& kept) {
  kept_.emplace(kept.number, kept);
  numbers_.emplace(judging::number_of(kept.ref), kept.number);
  total_ += kept.amount;
}

Result<> ReturnedCash::erase_saved() {
  return store_.clear({kReturnedCashTable, kCountedDrawsTable, kRepaidFirstTable});
}

}  // namespace pledger::pool
