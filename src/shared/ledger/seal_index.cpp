#include "ledger/seal_index.h"

#include "crypto/hash.h"
#include "ledger/act.h"

namespace pledger::ledger {
namespace {

FieldKey key_of_index_level(uint8_t level) { return {kSystem, kSealIndexField, encode(level)}; }

std::optional<IndexList> index_list_from(const Bytes* value) {
  if (value == nullptr) return std::nullopt;
  auto list = decode<IndexList>(*value);
  return list ? std::optional(std::move(*list)) : std::nullopt;
}

SealHash entry_for(uint8_t level, const IndexList& list) {
  return crypto::hash<SealHash>("pledger.seal-index", level, list);
}

bool has_entry(const IndexList& list, uint64_t entry, const SealHash& hash) {
  const size_t slot = entry % kEntriesInList;
  return list.number == entry / kEntriesInList && slot < list.entries.size() &&
         list.entries[slot] == hash;
}

}  // namespace

std::vector<FieldChange> index_changes(const Fields& fields, SealNumber number,
                                       const SealHash& previous) {
  std::vector<FieldChange> changes;
  if (number == 1 || SealBlock::of(number).first() != number) return changes;
  uint64_t entry = SealBlock::of(number - 1).number;
  SealHash hash = previous;
  for (uint8_t level = 0;; ++level, entry /= kEntriesInList) {
    const FieldKey key = key_of_index_level(level);
    IndexList list = index_list_from(fields.find(key)).value_or(IndexList{});
    if (list.number != entry / kEntriesInList) list = {entry / kEntriesInList, {}};
    list.entries.resize(entry % kEntriesInList);
    list.entries.push_back(hash);
    changes.push_back({key, encode(list)});
    if (list.entries.size() < kEntriesInList) return changes;
    hash = entry_for(level, list);
  }
}

std::vector<SealNumber> seals_with_lists_of(SealBlock block, SealNumber newest) {
  std::vector<SealNumber> seals;
  const uint64_t indexed_blocks = newest == 0 ? 0 : SealBlock::of(newest).number;
  if (block.number >= indexed_blocks) return seals;
  for (uint64_t blocks = kEntriesInList; blocks <= indexed_blocks; blocks *= kEntriesInList) {
    const SealBlock next{(block.number / blocks + 1) * blocks};
    if (next.number > indexed_blocks) break;
    seals.push_back(next.first());
  }
  return seals;
}

std::optional<IndexList> index_list_in(std::span<const FieldChange> changes, uint8_t level) {
  const auto change = std::ranges::find(changes, key_of_index_level(level), &FieldChange::key);
  return index_list_from(change != changes.end() && change->value ? &*change->value : nullptr);
}

bool is_in_index(const Fields& fields, SealBlock block, const SealHash& hash,
                 std::span<const IndexList> lists) {
  uint64_t entry = block.number;
  SealHash expected = hash;
  for (uint8_t level = 0;; ++level, entry /= kEntriesInList) {
    const std::optional<IndexList> own = index_list_from(fields.find(key_of_index_level(level)));
    if (!own) return false;
    if (own->number == entry / kEntriesInList) return has_entry(*own, entry, expected);
    if (level >= lists.size() || !has_entry(lists[level], entry, expected)) return false;
    expected = entry_for(level, lists[level]);
  }
}

}  // namespace pledger::ledger
