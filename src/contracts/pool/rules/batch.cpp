#include "contracts/pool/rules/batch.h"

#include "contracts/pool/rules/memo.h"

namespace pledger::pool {
namespace {

// The most bytes that the counterparty's note takes for its flags, room and cash, and for the
// sender's id that marks a release.
constexpr size_t kMaxSentContentBytes = 19;
constexpr size_t kMaxReleaseMarkBytes = 3;

constexpr size_t kOwnRoom = notes::kOwnBoxRoom - kMaxMemoOverhead - kMaxReleaseMarkBytes;

constexpr size_t scan_row_room(ledger::Format format) {
  return notes::peer_box_room(format) - kMaxSentContentBytes;
}
// The longest payback: its operation, reference, amount and details.
static_assert(2 + (1 + notes::kMaxRefBytes) + 9 + kMaxDetailsBytes <=
              scan_row_room(ledger::Format::v3));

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
  if (is_to_bank ? own + addressed > kOwnRoom
                 : own > kOwnRoom || addressed > scan_row_room(format_)) {
    return false;
  }
  counterparty_ = counterparty;
  ++size_;
  own_bytes_ = own;
  addressed_bytes_ = addressed;
  return true;
}

}  // namespace pledger::pool
