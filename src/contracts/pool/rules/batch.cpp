#include "contracts/pool/rules/batch.h"

#include "contracts/pool/rules/memo.h"

namespace pledger::pool {
namespace {

// The most bytes that the counterparty's note takes for its flags, room and cash, and for the
// sender's id that marks a release.
constexpr size_t kMaxSentContentBytes = 19;
constexpr size_t kMaxReleaseMarkBytes = 3;

constexpr size_t kOwnRoom = notes::kOwnBoxRoom - kMaxMemoOverhead - kMaxReleaseMarkBytes;
constexpr size_t kScanRowRoom =
    notes::peer_box_room(ledger::kOldestWrittenFormat) - kMaxSentContentBytes;

}  // namespace

bool Batch::add(const Decision& decision) {
  const std::optional<MemberId>& to = decision.request.to;
  if (size_ == kMaxRequestsPerTx || (to && counterparty_ && to != counterparty_)) return false;
  const std::optional<MemberId> counterparty = to ? to : counterparty_;
  const PackedSize more = packed_size(decision);
  const size_t own = own_bytes_ + more.own;
  const size_t addressed = addressed_bytes_ + more.addressed;
  const bool is_to_bank =
      counterparty && registry_->members().at(*counterparty).role == notes::Role::bank;
  if (is_to_bank ? own + addressed > kOwnRoom : own > kOwnRoom || addressed > kScanRowRoom) {
    return false;
  }
  counterparty_ = counterparty;
  ++size_;
  own_bytes_ = own;
  addressed_bytes_ = addressed;
  return true;
}

}  // namespace pledger::pool
