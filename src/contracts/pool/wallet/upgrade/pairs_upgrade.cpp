#include "contracts/pool/wallet/upgrade/pairs_upgrade.h"

namespace pledger::pool {
namespace {

Result<uint64_t> next_that_may_keep(const wallet::Store& store, uint64_t from_sequence) {
  wallet::HistoryQuery query{.from_sequence = from_sequence, .newest_first = false, .limit = 1};
  for (const uint32_t labels :
       {wallet::label_of(to_wallet(Operation::return_payment)),
        wallet::label_of(to_wallet(Operation::pay)) | wallet::kRejectedLabel}) {
    query.with_labels = labels;
    const auto first = store.saved_history(query);
    PLEDGER_TRY(first);
    if (!first->empty()) query.until_sequence = first->front().sequence;
  }
  return query.until_sequence;
}

bool has_failed(const wallet::RequestState& state) {
  return state.outcome.value_or(wallet::Outcome::committed) != wallet::Outcome::committed;
}

}  // namespace

// While nothing is kept, it skips ahead.
Result<> read_old_returns(const wallet::Store& store, ReturnedCash& cash) {
  for (wallet::HistoryQuery query{.newest_first = false};;) {
    const bool skips = cash.total() == Amount{};
    if (skips) {
      const Result<uint64_t> next = next_that_may_keep(store, query.from_sequence);
      PLEDGER_TRY(next);
      query.from_sequence = *next;
    }
    query.limit = skips ? 1 : 1'000;
    const auto page = store.saved_history(query).and_then(wallet::from_rows);
    PLEDGER_TRY(page);
    if (page->empty()) return {};
    for (const wallet::HistoryEntry& entry : *page) {
      const wallet::HistoryLine line{entry.what, entry.change, entry.about};
      if (is_pools(entry)) cash.apply({&line, 1}, Balances::of(entry.after).cash);
    }
    query.from_sequence = page->back().sequence + 1;
  }
}

// Releases up to 0.4 ended the halves of a failed pair one by one, so the seed restores nothing of
// it. Its payment was turned down, and never refused.
Result<std::optional<Pair>> failed_pair_of(const wallet::Wallet& wallet,
                                           const wallet::RequestState& half) {
  const bool is_draw = half.request.operation == to_wallet(Operation::draw);
  const bool is_pay = half.request.operation == to_wallet(Operation::pay);
  if (!has_failed(half) || !(is_draw || is_pay)) return std::nullopt;
  const auto other =
      wallet.find(to_wallet(is_draw ? Operation::pay : Operation::draw), half.request.ref);
  PLEDGER_TRY(other);
  if (!*other || !has_failed(**other)) return std::nullopt;
  const wallet::RequestState& draw = is_draw ? half : **other;
  const wallet::RequestState& pay = is_draw ? **other : half;
  const bool is_turned_down =
      pay.outcome == wallet::Outcome::withdrawn || pay.outcome == wallet::Outcome::rejected;
  // Each half takes its own next round, so an earlier try of one alone makes them differ.
  const bool is_one_try = draw.request.round == pay.request.round ||
                          pay.position == draw.position ||
                          (pay.declined_by.empty() && pay.position > draw.position);
  const bool is_pair = is_turned_down && is_one_try && draw.clerk == pay.clerk &&
                       draw.request.amount == pay.request.amount;
  return is_pair ? std::optional(Pair{draw.request, pay.request}) : std::nullopt;
}

}  // namespace pledger::pool
