// From format 4, the ledger's state has an index of its own seals. With it, whoever has the state
// can check an old header without reading the headers that came after it.
//
// Seals are counted off in blocks. The hash of a block's last seal vouches for the whole block, and
// is an entry of level 0. The entries of a level are counted off in lists, and the hash of a full
// list is an entry of the next level. The state has only the newest list of each level. An earlier
// one is among the changes of the seal that filled it. See journal/disclosures-that-do-not-age.md.
#pragma once

#include "ledger/fields.h"

namespace pledger::ledger {

// The field of kSystem. Item: an encoded uint8_t, the level. Value: an IndexList.
inline constexpr const char* kSealIndexField = "seal_index";

inline constexpr SealNumber kSealsInBlock = 64;
inline constexpr size_t kEntriesInList = 32;

struct SealBlock {
  uint64_t number = 0;  // From 0.
  auto operator<=>(const SealBlock&) const = default;

  static constexpr SealBlock of(SealNumber seal) { return {(seal - 1) / kSealsInBlock}; }
  constexpr SealNumber first() const { return number * kSealsInBlock + 1; }
  constexpr SealNumber last() const { return (number + 1) * kSealsInBlock; }
};

struct IndexList {
  uint64_t number = 0;            // Among those of its level.
  std::vector<SealHash> entries;  // Zero for blocks from before the switch to format 4.
  bool operator==(const IndexList&) const = default;
};

// What the seal with this number writes to the index. `previous` is the hash of the one before it.
std::vector<FieldChange> index_changes(const Fields& fields, SealNumber number,
                                       const SealHash& previous);

// For each level from 0, the seal that fills the list above this block, as far as `newest`.
std::vector<SealNumber> seals_with_lists_of(SealBlock block, SealNumber newest);
std::optional<IndexList> index_list_in(std::span<const FieldChange> changes, uint8_t level);

// Whether the index in `fields` has this hash for the block's last seal. `lists` are those of
// `seals_with_lists_of`, and may come from anyone.
bool is_in_index(const Fields& fields, SealBlock block, const SealHash& hash,
                 std::span<const IndexList> lists);

}  // namespace pledger::ledger
