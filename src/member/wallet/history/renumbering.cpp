#include "wallet/history/renumbering.h"

namespace pledger::wallet {
namespace {

constexpr std::string_view kRenumberingTable = "renumbering.1";  // One row, with no key.

// A position has 256 sequences, and no transaction has entries for the upper half of them.
constexpr uint64_t kRenumbered = 128;
static_assert(ledger::kRequestKeysPerTx < kRenumbered);

}  // namespace

uint64_t ledgers_sequence_of(uint64_t sequence) { return sequence & ~kRenumbered; }

// The first format has no sequences to spare.
uint64_t renumbered(const HistoryEntry& entry) {
  const bool is_format1 = entry.sequence < sequence_after(entry.position - 1);
  return is_format1 ? entry.sequence : entry.sequence | kRenumbered;
}

Result<> Renumbering::load() {
  return store_.get_as<Saved>(kRenumberingTable, {}).map([this](const std::optional<Saved>& saved) {
    saved_ = saved.value_or(Saved());
  });
}

void Renumbering::on_cut_back(const HistoryEntry& last) { save({last.position + 1}); }

// Even an entry that is where it was needs a new number, once one before it is new.
void Renumbering::on_entry(HistoryEntry& entry, bool was_shown) {
  if (entry.position >= saved_.end) return;
  if (!was_shown && !saved_.have_histories_parted) save({saved_.end, true});
  if (saved_.have_histories_parted) entry.sequence = renumbered(entry);
}

void Renumbering::save(const Saved& saved) {
  saved_ = saved;
  store_.put(kRenumberingTable, {}, encode(saved_));
}

}  // namespace pledger::wallet
