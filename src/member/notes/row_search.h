// Finds rows by their tags and hints, for any number of members and in all contracts at once.
#pragma once

#include "ledger/packed_scan.h"
#include "notes/amount.h"
#include "notes/hints.h"
#include "notes/registry.h"

namespace pledger::notes {

// What a search reads of one seal's rows. It is public, so many searches may share one.
struct TagColumns {
  std::vector<ledger::Salt> salts;
  std::vector<ledger::Tag> own;
  std::vector<ledger::Tag> peer;  // Before format 3.
  HintIndex hints;                // From format 3, as are the checks.
  std::vector<PeerCheck> checks;
};
TagColumns tags_of(ledger::SealNumber seal, const ledger::PackedRows& rows);
TagColumns tags_of(ledger::SealNumber seal, std::span<const ledger::ScanRow> rows);

// A member's own channel has that member at both ends.
struct ChannelEnds {
  MemberId sender = 0;
  MemberId receiver = 0;
  auto operator<=>(const ChannelEnds&) const = default;
};

struct RowHit {
  size_t row = 0;
  ChannelEnds ends;
  auto operator<=>(const RowHit&) const = default;
};

// Searches may run on many threads at once; `add` needs the object to itself. Each gives its hits
// in row order. Any contract can write any tag, so a hit is only a reason to try the box.
class RowSearch {
 public:
  // Trying every own tag costs a block for each key and row. Hints cost far less, but miss a
  // bank's own rows, an act's, and the one with which a member locks itself.
  enum class OwnRows : uint8_t { all, hinted };

  void add(ChannelEnds ends, const TagKey& key);

  std::vector<RowHit> find(const TagColumns& tags, OwnRows own_rows = OwnRows::all) const;
  // The blocks that finding all rows takes, roughly.
  size_t work_for(const TagColumns& tags) const;
  // By hints alone, so some hits are false. The row itself tells which.
  std::vector<RowHit> find(const HintIndex& hints) const;
  // Of a hint that this channel gave: see notes/watermark.h.
  std::optional<Amount> watermark_of(ChannelEnds ends, ledger::SealNumber seal,
                                     const ledger::Hint& hint) const;
  // For one row outside its seal. It tries every key, and gives own channels first.
  std::vector<ChannelEnds> channels_of(const ledger::ScanRow& row) const;

 private:
  struct Channels {
    std::vector<TagKey> keys;
    std::vector<ChannelEnds> ends;
  };

  std::vector<RowHit> in_row_order(std::span<const TagHit> own, std::span<const TagHit> peer) const;

  Channels own_;
  Channels peer_;
};

}  // namespace pledger::notes
