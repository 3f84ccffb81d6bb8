#include "contracts/pool/rules/batch.h"

#include "contracts/pool/rules/body.h"
#include "contracts/pool/rules/earlier/disguises.h"
#include "contracts/pool/rules/memo.h"
#include "contracts/pool/rules/wire.h"

namespace pledger::pool {
namespace {

// For the sender's id, which marks a release.
constexpr size_t kMaxReleaseMarkBytes = 3;

constexpr size_t own_room(ledger::Format format) {
  return notes::kOwnBoxRoom - max_memo_overhead(format) - kMaxReleaseMarkBytes;
}

// The longest payback that needs no check: its operation, reference, amount and details. Its note
// takes ten bytes.
static_assert(2 + (1 + notes::kMaxRefBytes) + 9 + kMaxDetailsBytes + 10 <=
              notes::peer_box_room(ledger::Format::v3));
static_assert(1 + (1 + notes::kMaxRefBytes) + 9 + 1 + kMaxBodyBytes + 10 <=
              notes::peer_box_room(ledger::Format::v4));

}  // namespace

bool fits_a_scan_row(const LedgerRequest& payback) {
  return packed_size(ledger::Format::v4, {payback}).addressed <=
         scan_row_room(ledger::Format::v4, {.cash = {1}});
}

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
  const bool is_to_bank =
      counterparty && registry_->members().at(*counterparty).role == notes::Role::bank;
  const bool needs_a_listener = !is_to_bank && addressed > scan_row_room(format_, all_sent);
  if (needs_a_listener && (listeners_ == nullptr || !listeners_->contains(counterparty.value())))
    return false;
  if (own + (is_to_bank || needs_a_listener ? addressed : 0) > own_room(format_)) return false;
  needs_a_listener_ = needs_a_listener;
  counterparty_ = counterparty;
  ++size_;
  own_bytes_ = own;
  addressed_bytes_ = addressed;
  sent_ = all_sent;
  return true;
}

}  // namespace pledger::pool
