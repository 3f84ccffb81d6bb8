// Release 0.7 kept no index of UETRs, and no note of the transfers that its waiting entries name.
// Both are made from its rows, once, before any order is used.
#include "contracts/pool/api/hub/hub.h"

namespace pledger::hub {
namespace {

constexpr std::string_view kProgressTable = "hub_old_rows_indexed.1";  // One row, with no key.

// The rows from these numbers on are done.
struct Progress {
  uint64_t orders = UINT64_MAX;
  uint64_t entries = UINT64_MAX;
};

}  // namespace

Result<bool> Hub::index_old_rows() {
  constexpr size_t kRows = 16 * Slicer::kRows;
  if (are_old_rows_indexed_) return false;
  wallet::Store& store = context.wallet.store();
  const auto saved = store.get_as<Progress>(kProgressTable, {});
  PLEDGER_TRY(saved);
  Progress done = saved->value_or(Progress());
  const auto old_orders = orders.table().newest(std::nullopt, done.orders, kRows);
  const auto old_entries = entries.newest(std::nullopt, done.entries, kRows);
  PLEDGER_TRY(old_orders);
  PLEDGER_TRY(old_entries);
  for (const Order& order : *old_orders) orders.index_uetrs(order);
  for (const BankEntry& entry : *old_entries) {
    const iso20022::Movement* movement = entry.movement();
    if (!entry.order.empty() || (movement != nullptr && movement->is_credit)) continue;
    orders.note_stray(movement ? movement->ids : std::get<iso20022::Status>(entry.what).ids);
  }
  done = {old_orders->size() < kRows ? 0 : old_orders->back().number,
          old_entries->size() < kRows ? 0 : old_entries->back().number};
  are_old_rows_indexed_ = done.orders == 0 && done.entries == 0;
  if (!*saved || (*saved)->orders != 0 || (*saved)->entries != 0)
    store.put(kProgressTable, {}, encode(done));
  return !are_old_rows_indexed_;
}

}  // namespace pledger::hub
