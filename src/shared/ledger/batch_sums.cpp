#include "ledger/batch_sums.h"

#include <set>

namespace pledger::ledger {
namespace {

// Only signers who lie together can pass an invalid point. The audit then fails, as it does for a
// forged proof, but every validator must still come to the same state.
crypto::Ciphertext decoded_or_zero(const AddToSum& query) {
  return crypto::Ciphertext::decode(query.addend).value_or(crypto::Ciphertext{});
}

}  // namespace

BatchSums sums_of(const LedgerId& ledger, std::span<const Record> records) {
  DecodedSums sums;
  std::set<FieldKey> used_otherwise;
  for (const Record& record : records) {
    const auto* transaction = std::get_if<Transaction>(&record);
    if (transaction == nullptr) return {};
    const Result<Prepared> prepared = prepare(ledger, record);
    if (!prepared) return {};
    auto addend = prepared->addends.begin();
    for (const Query& query : transaction->statement.transcript) {
      const FieldKey key{transaction->statement.contract,
                         std::visit([](const auto& one) { return one.field; }, query)};
      if (std::holds_alternative<AddToSum>(query)) {
        sums[key] = sums[key] + *addend++;
      } else {
        used_otherwise.insert(key);
      }
    }
  }
  BatchSums encoded;
  for (const auto& [key, sum] : sums) {
    if (used_otherwise.contains(key)) return {};
    encoded.push_back({key.contract, {key.field, sum.encode()}});
  }
  return encoded;
}

PreparedBatch prepare_batch(const LedgerId& ledger, std::vector<Record> records,
                            const BatchSums& sums) {
  PreparedBatch batch;
  for (const auto& [contract, query] : sums) {
    batch.sums[{contract, query.field}] = decoded_or_zero(query);
  }
  batch.records.reserve(records.size());
  for (Record& record : records) {
    auto* summed = sums.empty() ? nullptr : std::get_if<Transaction>(&record);
    auto prepared = summed != nullptr ? prepare_with_zero_addends(std::move(*summed))
                                      : prepare(ledger, std::move(record));
    if (prepared) batch.records.push_back(std::move(*prepared));
  }
  return batch;
}

void subtract(const Record& record, DecodedSums& sums) {
  const auto* transaction = std::get_if<Transaction>(&record);
  if (transaction == nullptr) return;
  for (const Query& query : transaction->statement.transcript) {
    const auto* add = std::get_if<AddToSum>(&query);
    if (add == nullptr) continue;
    const auto sum = sums.find({transaction->statement.contract, add->field});
    if (sum == sums.end()) continue;
    const crypto::Ciphertext addend = decoded_or_zero(*add);
    sum->second = {sum->second.ephemeral - addend.ephemeral, sum->second.masked - addend.masked};
  }
}

}  // namespace pledger::ledger
