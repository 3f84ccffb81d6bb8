#include "contracts/pool/rules/batch.h"

#include "contracts/pool/rules/body.h"
#include "contracts/pool/rules/earlier/disguises.h"
#include "contracts/pool/rules/memo.h"
#include "contracts/pool/rules/wire.h"

namespace pledger::pool {
namespace {

constexpr size_t kMaxAmountBytes = 9;
// For the sender's id, which marks a release.
constexpr size_t kMaxReleaseMarkBytes = 3;

constexpr size_t own_room(ledger::Format format) {
  return notes::kOwnBoxRoom - max_memo_overhead(format) - kMaxReleaseMarkBytes;
}

// The counterparty's note takes a byte of flags, and an amount for each part that it has.
constexpr size_t scan_row_room(ledger::Format format, size_t parts) {
  return notes::peer_box_room(format) - 1 - parts * kMaxAmountBytes;
}
// The longest payback: its operation, reference, amount and details.
static_assert(2 + (1 + notes::kMaxRefBytes) + 9 + kMaxDetailsBytes <=
              scan_row_room(ledger::Format::v3, 1));
static_assert(1 + (1 + notes::kMaxRefBytes) + 9 + 1 + kMaxBodyBytes <=
              scan_row_room(ledger::Format::v4, 1));

}  // namespace

bool Batch::add(const Decision& decision) {
  const auto [own, addressed] = is_wire(decision.request)
                                    ? packed_size(format_, as_on_the_ledger(decision))
                                    : packed_size(format_, decision);
  return take(decision.request.to, own, addressed,
              change_for_receiver(decision.request.operation, {is_addressed(decision) ? 1 : 0}));
}

bool Batch::add(const NumberedKey& key) {
  if (has_numbered_keys(format_)) return take({}, packed_size(key), 0, {});
  const std::optional<Decision> disguise = disguise_of(key);
  return disguise && add(*disguise);
}

bool Batch::take(std::optional<MemberId> to, size_t own_bytes, size_t addressed_bytes,
                 const Balances& sent) {
  if (size_ == kMaxRequestsPerTx || (to && counterparty_ && to != counterparty_)) return false;
  const std::optional<MemberId> counterparty = to ? to : counterparty_;
  const size_t own = own_bytes_ + own_bytes;
  const size_t addressed = addressed_bytes_ + addressed_bytes;
  const Balances all_sent = sent_ + sent;
  const size_t parts = (all_sent.room > Amount{} ? 1 : 0) + (all_sent.cash > Amount{} ? 1 : 0);
  const bool is_to_bank =
      counterparty && registry_->members().at(*counterparty).role == notes::Role::bank;
  if (is_to_bank ? own + addressed > own_room(format_)
                 : own > own_room(format_) || addressed > scan_row_room(format_, parts)) {
    return false;
  }
  counterparty_ = counterparty;
  ++size_;
  own_bytes_ = own;
  addressed_bytes_ = addressed;
  sent_ = all_sent;
  return true;
}

}  // namespace pledger::pool
