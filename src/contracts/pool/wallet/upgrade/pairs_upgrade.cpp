#include "contracts/pool/wallet/upgrade/pairs_upgrade.h"

namespace pledger::pool {
namespace {

// For each kind of entry after which cash may be kept, the sequence of the next one.
class NextUnpaid {
 public:
  Result<uint64_t> from(const wallet::Store& store, uint64_t sequence) {
    uint64_t first = wallet::HistoryQuery::kNoEnd;
    for (auto& [labels, next] : kinds_) {
      if (next < sequence) {
        const auto found = store.saved_history(
            {.from_sequence = sequence, .with_labels = labels, .newest_first = false, .limit = 1});
        PLEDGER_TRY(found);
        next = found->empty() ? wallet::HistoryQuery::kNoEnd : found->front().sequence;
      }
      first = std::min(first, *next);
    }
    return first;
  }

 private:
  std::map<uint32_t, std::optional<uint64_t>> kinds_{
      {wallet::label_of(to_wallet(Operation::return_payment)) | wallet::kReceivedLabel, {}},
      {wallet::label_of(to_wallet(Operation::cancel)) | wallet::kReceivedLabel, {}},
      {wallet::label_of(to_wallet(Operation::pay)) | wallet::kRefusedLabel, {}},
      {wallet::label_of(to_wallet(Operation::pay)) | wallet::kRejectedLabel, {}}};
};

bool has_failed(const wallet::RequestState& state) {
  return state.outcome.value_or(wallet::Outcome::committed) != wallet::Outcome::committed;
}

}  // namespace

// While nothing is kept, it skips ahead.
Result<> read_old_returns(wallet::Store& store, ReturnedCash& cash) {
  NextUnpaid unpaid;
  // A page holds more than one transaction does.
  for (wallet::HistoryQuery query{.newest_first = false, .limit = 1'000};;) {
    if (cash.total() == Amount{}) {
      const Result<uint64_t> next = unpaid.from(store, query.from_sequence);
      PLEDGER_TRY(next);
      query.from_sequence = *next;
    }
    const auto page = store.saved_history(query).and_then(wallet::from_rows);
    PLEDGER_TRY(page);
    if (page->empty()) return store.clear({"returned_cash.1", "returned_cash_begun.1"});
    for (auto entry = page->begin(); entry != page->end();) {
      const ledger::Position position = entry->position;
      if (entry != page->begin() && position == page->back().position) break;  // It may go on.
      std::vector<wallet::HistoryLine> lines;
      for (; entry != page->end() && entry->position == position; ++entry) {
        if (is_pools(*entry)) lines.push_back({entry->what, entry->change, entry->about});
      }
      cash.apply(position, lines, Balances::of(std::prev(entry)->after).cash);
      query.from_sequence = std::prev(entry)->sequence + 1;
    }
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
