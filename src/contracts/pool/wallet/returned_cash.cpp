#include "contracts/pool/wallet/returned_cash.h"

#include "contracts/pool/wallet/judge/rules.h"
#include "contracts/pool/wallet/loans/payback_cash.h"
#include "contracts/pool/wallet/upgrade/pairs_upgrade.h"

namespace pledger::pool {
namespace {

constexpr std::string_view kReturnedCashTable = "returned_cash.1";       // By number.
constexpr std::string_view kReturnsReadTable = "returned_cash_begun.1";  // It has one row.

const wallet::Transfer* return_in(const wallet::HistoryLine& line) {
  const auto* got = std::get_if<wallet::Transfer>(&line.what);
  const bool is_return =
      got != nullptr && (got->operation == to_wallet(Operation::return_payment) ||
                         got->operation == to_wallet(Operation::cancel));
  return is_return && !line.about.empty() ? got : nullptr;
}

bool is_drawn_for(const wallet::Request& draw, const wallet::Request& use) {
  if (draw.operation != to_wallet(Operation::draw)) return false;
  if (use.operation == to_wallet(Operation::refund))
    return payback_of_redraw(draw.ref) == parse_place(use.ref) && draw.amount <= use.amount;
  return use.operation == to_wallet(Operation::pay) && use.amount == draw.amount &&
         use.ref == draw.ref;
}

// A transaction's order is not that of its clerks, so the cash that it yields may have come after
// all that it spends. Only a draw for one of its own payments or refunds surely came before.
Amount late_yield_of(std::span<const wallet::HistoryLine> lines) {
  Amount yield;
  for (const wallet::HistoryLine& line : lines) {
    const auto* own = std::get_if<wallet::Decision>(&line.what);
    const auto uses_it = [own](const wallet::HistoryLine& other) {
      const auto* use = std::get_if<wallet::Decision>(&other.what);
      return use != nullptr && use->outcome == wallet::Outcome::committed &&
             is_drawn_for(own->request, use->request);
    };
    const Amount change = Balances::of(line.change).cash;
    if (own != nullptr && change > Amount{} && std::ranges::none_of(lines, uses_it))
      yield += change;
  }
  return yield;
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

// After the first round, an earlier payment may have taken the draw's cash.
bool ReturnedCash::leaves_its_draw(const wallet::Decision& decision) const {
  const auto& [pay, outcome] = decision;
  if (pay.operation != to_wallet(Operation::pay) || pay.round > 0) return false;
  if (outcome != wallet::Outcome::rejected && outcome != wallet::Outcome::withdrawn) return false;
  const auto draw = host_.find_record(to_wallet(Operation::draw), pay.ref).value_or(nullptr);
  return draw && draw->state().outcome == wallet::Outcome::committed &&
         draw->request().amount == pay.amount;
}

std::vector<std::string> ReturnedCash::apply(std::span<const wallet::HistoryLine> lines,
                                             Amount cash) {
  std::vector<std::string> refs;
  for (const wallet::HistoryLine& line : lines) {
    if (const auto* back = return_in(line)) keep(refs.emplace_back(line.about), back->amount);
    const auto* own = std::get_if<wallet::Decision>(&line.what);
    if (own == nullptr) continue;
    if (leaves_its_draw(*own)) keep(refs.emplace_back(own->request.ref), own->request.amount);
    if (Balances::of(line.change).cash < Amount{}) spend(own->request.ref);
  }
  if (!kept_.empty()) cash -= late_yield_of(lines);
  while (!kept_.empty() && total_ > cash) spend(std::string(kept_.begin()->second.ref));
  return refs;
}

Amount ReturnedCash::left_for(uint64_t ref) const {
  const auto found = numbers_.find(ref);
  return found != numbers_.end() ? kept_.at(found->second).amount : Amount{};
}

void ReturnedCash::keep(const std::string& ref, Amount amount) {
  spend(ref);
  const Kept kept{kept_.empty() ? 0 : kept_.rbegin()->first + 1, ref, amount};
  remember(kept);
  store_.put(kReturnedCashTable, wallet::ordered_key(kept.number), encode(kept));
}

void ReturnedCash::remember(const Kept& kept) {
  kept_.emplace(kept.number, kept);
  numbers_.emplace(judging::number_of(kept.ref), kept.number);
  total_ += kept.amount;
}

void ReturnedCash::spend(const std::string& ref) {
  const auto number = numbers_.extract(judging::number_of(ref));
  if (!number) return;
  total_ -= kept_.extract(number.mapped()).mapped().amount;
  store_.erase(kReturnedCashTable, wallet::ordered_key(number.mapped()));
}

Result<> ReturnedCash::erase_saved() { return store_.clear({kReturnedCashTable}); }

}  // namespace pledger::pool
