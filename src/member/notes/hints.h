// Makes and finds the two parts of a row's hint: see ledger/hint.h.
//
// A part comes from a channel's tag key, the anchor's number and a small hidden counter. So a
// reader works out every part that a key could give under a seal's few anchors, and looks those up.
// That costs the same however many rows the seal has. The relation bounds the counters, so no
// sender can hide a row from its receiver.
#pragma once

#include "ledger/hint.h"
#include "notes/tag.h"

namespace pledger::notes {

// The most transactions under one anchor from one member to another, and from one exporter in all.
// Each doubling would double a light wallet's false hits.
inline constexpr uint32_t kPeerCounters = 8;
inline constexpr uint32_t kOwnCounters = 128;
// For own parts that nobody searches for: a bank's, and those of a transaction that names its
// sender in public. They are bounded too, or a sender could search for another member's part.
inline constexpr uint32_t kUnsoughtCounters = 1 << 16;

// Each counts modulo its bound.
struct HintCounters {
  uint16_t own = 0;
  uint8_t peer = 0;
};

ledger::Hint::Part hint_part(const TagKey& key, ledger::SealNumber anchor, uint32_t counter);

// The hints of one seal. It is public, so any number of readers and threads may share one.
class HintIndex {
 public:
  HintIndex() = default;
  HintIndex(ledger::SealNumber seal, std::span<const ledger::Tag> hints);

  // Every pair of a key and a row whose part that key gives, in no set order. A key matches another
  // member's row by chance once in 2^22 on the own side, and once in 2^26 on the peer's.
  std::vector<TagHit> find(ledger::Hint::Side side, std::span<const TagKey> keys) const;
  // The parts that `find` works out for each key.
  size_t work_for(ledger::Hint::Side side) const;

 private:
  // Rows by the low bits of their parts. Nearly every look-up ends at the two filters, which
  // have a byte for each value of a part's low or high bits, and in that a bit for its anchor.
  struct Table {
    std::vector<uint8_t> low;
    std::vector<uint8_t> high;
    std::vector<uint32_t> first;
    std::vector<uint32_t> next;  // By row.
  };

  Table table_of(ledger::Hint::Side side) const;

  ledger::SealNumber seal_ = 0;
  std::vector<ledger::Hint> hints_;
  std::vector<ledger::SealNumber> anchors_;
  Table own_;
  Table peer_;
};

}  // namespace pledger::notes
