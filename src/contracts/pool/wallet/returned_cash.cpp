#include "contracts/pool/wallet/returned_cash.h"

#include "contracts/pool/wallet/judge/rules.h"

namespace pledger::pool {
namespace {

constexpr std::string_view kReturnedCashTable = "returned_cash.1";       // By number.
constexpr std::string_view kReturnsReadTable = "returned_cash_begun.1";  // It has one row.

const wallet::Transfer* return_in(const wallet::HistoryLine& line) {
  const auto* got = std::get_if<wallet::Transfer>(&line.what);
  const bool is_return = got != nullptr && got->operation == to_wallet(Operation::return_payment);
  return is_return && !line.about.empty() ? got : nullptr;
}

}  // namespace

Result<> ReturnedCash::load() {
  const auto has_begun = store_.get(kReturnsReadTable, {0});
  PLEDGER_TRY(has_begun);
  if (!*has_begun) return read_history().map([this] { store_.put(kReturnsReadTable, {0}, {0}); });
  return store_.list_as<Kept>(kReturnedCashTable).map([this](const std::vector<Kept>& all) {
    for (const Kept& kept : all) remember(kept);
  });
}

// For a store of release 0.4 or before. While nothing is kept, it skips to the next return.
Result<> ReturnedCash::read_history() {
  for (wallet::HistoryQuery query{.newest_first = false};;) {
    const bool skips = kept_.empty();
    query.with_labels = skips ? wallet::label_of(to_wallet(Operation::return_payment)) : 0;
    query.limit = skips ? 1 : 1'000;
    const auto page = store_.saved_history(query).and_then(wallet::from_rows);
    PLEDGER_TRY(page);
    if (page->empty()) return {};
    for (const wallet::HistoryEntry& entry : *page) {
      const wallet::HistoryLine line{entry.what, entry.change, entry.about};
      if (is_pools(entry)) apply({&line, 1}, Balances::of(entry.after).cash);
    }
    query.from_sequence = page->back().sequence + 1;
  }
}

void ReturnedCash::apply(std::span<const wallet::HistoryLine> lines, Amount cash) {
  for (const wallet::HistoryLine& line : lines) {
    if (const wallet::Transfer* returned = return_in(line)) {
      spend(line.about);
      const Kept kept{kept_.empty() ? 0 : kept_.rbegin()->first + 1, line.about, returned->amount};
      remember(kept);
      store_.put(kReturnedCashTable, wallet::ordered_key(kept.number), encode(kept));
    }
    const auto* own = std::get_if<wallet::Decision>(&line.what);
    if (own == nullptr) continue;
    // A transaction's order is not that of its clerks, so what it yields may have come last.
    const Amount change = Balances::of(line.change).cash;
    change < Amount{} ? spend(own->request.ref) : void(cash -= change);
  }
  while (!kept_.empty() && total_ > cash) spend(std::string(kept_.begin()->second.ref));
}

Amount ReturnedCash::left_for(uint64_t ref) const {
  const auto found = numbers_.find(ref);
  return found != numbers_.end() ? kept_.at(found->second).amount : Amount{};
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
