#include "validator/commit/row_order.h"

#include <algorithm>
#include <set>

#include "crypto/hash.h"

namespace pledger::validator {
namespace {

// A batch's sums are added after all the records, so none of those may see the difference.
bool only_adds_to(const std::set<ledger::FieldKey>& summed, const ledger::Prepared& prepared) {
  const auto* transaction = std::get_if<ledger::Transaction>(&prepared.record);
  if (transaction == nullptr) return false;
  const ledger::Statement& statement = transaction->statement;
  return std::ranges::all_of(statement.transcript, [&](const ledger::Query& query) {
    const auto is_on = [&](const ledger::FieldKey& key) {
      return key.contract == statement.contract &&
             std::visit([&](const auto& one) { return one.field == key.field; }, query);
    };
    return std::holds_alternative<ledger::AddToSum>(query) || std::ranges::none_of(summed, is_on);
  });
}

}  // namespace

bool may_mix(ledger::Format format, std::span<const ledger::PreparedBatch> batches) {
  if (format < ledger::Format::v4) return false;
  std::set<ledger::FieldKey> summed;
  for (const ledger::PreparedBatch& batch : batches) {
    for (const auto& [key, sum] : batch.sums) summed.insert(key);
  }
  return std::ranges::all_of(batches, [&](const ledger::PreparedBatch& batch) {
    return std::ranges::all_of(batch.records, std::bind_front(only_adds_to, std::cref(summed)));
  });
}

std::vector<Seat> mixed_order(std::span<const BodyId> ids,
                              std::span<const ledger::PreparedBatch> batches) {
  using Lot = Digest<struct RowLotTag>;
  std::vector<std::pair<Lot, Seat>> drawn;
  for (uint32_t batch = 0; batch < batches.size(); ++batch) {
    for (uint32_t record = 0; record < batches[batch].records.size(); ++record)
      drawn.emplace_back(crypto::hash<Lot>("pledger.row-lot", ids[batch], record),
                         Seat{batch, record});
  }
  std::ranges::stable_sort(drawn, {}, &std::pair<Lot, Seat>::first);
  std::vector<Seat> order(drawn.size());
  std::ranges::transform(drawn, order.begin(), &std::pair<Lot, Seat>::second);
  return order;
}

std::vector<Seat> order_as_taken(const ledger::PreparedBatch& batch) {
  std::vector<Seat> order(batch.records.size());
  for (uint32_t record = 0; record < order.size(); ++record) order[record].record = record;
  return order;
}

}  // namespace pledger::validator
