// How lines get their sequence numbers and running balances.
#include "base/check.h"
#include "wallet/history/history.h"

namespace pledger::wallet {
namespace {

// An entry's sequence is its position times a stride, plus its index in the transaction. Clients
// resume events by it, so the stride of a format never changes. The later format's stride is
// wider, and its positions are higher, so all its sequences are higher too.
constexpr uint64_t kWidestStride = 256;
uint64_t stride_of(const ledger::SealHeader& seal) {
  return seal.format == ledger::Format::v1 ? 8 : kWidestStride;
}

notes::Values sum(notes::Values one, const notes::Values& other) {
  for (size_t i = 0; i < one.size(); ++i) one[i] += other[i];
  return one;
}

}  // namespace

uint64_t sequence_after(ledger::Position position) {
  return (std::min(position, HistoryQuery::kNoEnd / kWidestStride - 1) + 1) * kWidestStride;
}

HistoryEntry& HistoryBuilder::add(const ledger::SealHeader& seal, ledger::Position position,
                                  HistoryLine line) {
  const HistoryEntry* last = entries_.empty() ? nullptr : &entries_.back();
  const bool is_same_transaction = last != nullptr && last->position == position;
  const uint64_t sequence = is_same_transaction ? last->sequence + 1 : position * stride_of(seal);
  PLEDGER_CHECK(sequence / stride_of(seal) == position);
  balances_ = sum(balances_, line.change);
  // A member's opening may take many transactions, which make one entry.
  if (last != nullptr && std::holds_alternative<Opening>(last->what) &&
      std::holds_alternative<Opening>(line.what)) {
    line.change = sum(line.change, last->change);
    entries_.pop_back();
  }
  return entries_.emplace_back(HistoryEntry{.sequence = sequence,
                                            .unix_time_ms = seal.unix_time_ms,
                                            .position = position,
                                            .what = std::move(line.what),
                                            .change = line.change,
                                            .after = balances_,
                                            .about = std::move(line.about)});
}

}  // namespace pledger::wallet
