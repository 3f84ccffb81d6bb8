#include "contracts/pool/rules/batch.h"

#include "contracts/pool/rules/earlier/disguises.h"
#include "contracts/pool/rules/memo.h"

namespace pledger::pool {
namespace {

// The most bytes that the counterparty's note takes for its flags, room and cash, and for the
// sender's id that marks a release.
constexpr size_t kMaxSentContentBytes = 19;
constexpr size_t kMaxReleaseMarkBytes = 3;

constexpr size_t own_room(ledger::Format format) {
  return notes::kOwnBoxRoom - max_memo_overhead(format) - kMaxReleaseMarkBytes;
}

constexpr size_t scan_row_room(ledger::Format format) {
  return notes::peer_box_room(format) - kMaxSentContentBytes;
}
// The longest payback: its operation, reference, amount and details.
static_assert(2 + (1 + notes::kMaxRefBytes) + 9 + kMaxDetailsBytes <=
              scan_row_room(ledger::Format::v3));

}  // namespace

bool Batch::add(const Decision& decision) {
  const auto [own, addressed] = packed_size(format_, decision);
  return take(decision.request.to, own, addressed);
}

bool Batch::add(const NumberedKey& key) {
  if (has_numbered_keys(format_)) return take({}, packed_size(key), 0);
  const std::optional<Decision> disguise = disguise_of(key);
  return disguise && add(*disguise);
}

bool Batch::take(std::optional<MemberId> to, size_t own_bytes, size_t addressed_bytes) {
  if (size_ == kMaxRequestsPerTx || (to && counterparty_ && to != counterparty_)) return false;
  const std::optional<MemberId> counterparty = to ? to : counterparty_;
  const size_t own = own_bytes_ + own_bytes;
  const size_t addressed = addressed_bytes_ + addressed_bytes;
  const bool is_to_bank =
      counterparty && registry_->members().at(*counterparty).role == notes::Role::bank;
  if (is_to_bank ? own + addressed > own_room(format_)
                 : own > own_room(format_) || addressed > scan_row_room(format_)) {
    return false;
  }
  counterparty_ = counterparty;
  ++size_;
  own_bytes_ = own;
  addressed_bytes_ = addressed;
  return true;
}

}  // namespace pledger::pool
