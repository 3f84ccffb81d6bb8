#include "wallet/outbox/stand_ins.h"

#include "wallet/contract.h"

namespace pledger::wallet {
namespace {

constexpr size_t kRowsOfALongWait = 8;
// As long as those take. A relay that drops fetches can make a long wait of one row.
constexpr Duration kLongWait = std::chrono::seconds(6);

}  // namespace

void StandIns::on_entered(const RecordView& record, const Progress& progress) {
  if (std::exchange(head_, progress.seal) != progress.seal) stuck_since_ = record->pending_since;
  is_wait_long_ = progress.waiting_rows >= kRowsOfALongWait;
  const RequestState& state = record->state();
  if (!state.is_held && !record->is_from_earlier_run && state.clerk != kWalletsOwnName)
    unshown_.push_back(record);
}

void StandIns::on_start() {
  for (size_t count = 0; count < ledger::kRequestKeysPerTx && !unshown_.empty(); ++count)
    unshown_.pop_front();
}

std::optional<Instant> StandIns::due_at(ledger::SealNumber head) {
  while (!unshown_.empty() && (unshown_.front()->has_attempt || unshown_.front()->is_decided()))
    unshown_.pop_front();
  if (unshown_.empty()) return std::nullopt;
  const Instant entry = unshown_.front()->pending_since;
  if (is_wait_long_) return entry;
  return (head_ == head ? std::min(entry, stuck_since_) : entry) + kLongWait;
}

}  // namespace pledger::wallet
