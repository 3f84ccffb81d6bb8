// A summary is what a light wallet reads of one seal, or of a stretch of them: every outline, but
// only the last header and one cover. The header vouches for all of it, by its running hash of the
// outlines and by its root.
#pragma once

#include "ledger/cover.h"
#include "ledger/outline.h"

namespace pledger::ledger {

struct Summary {
  SealHeader header;              // Of the last seal.
  Cover cover;                    // From the end of the seal before the first.
  std::vector<Outline> outlines;  // One for each seal, and at least one.
  bool operator==(const Summary&) const = default;

  SealNumber first() const { return header.number + 1 - outlines.size(); }
  // `next` must begin with the seal after this one's last.
  void append(Summary next);
};

// For a seal of format 3 or later. `end_before` is the end of the seal before it.
Summary summary_of(const SealHeader& header, const PackedScan& scan, Position end_before);

// The file begins as a scan file does, so read_header takes it.
Bytes encode_summary(const Summary& summary);
Result<Summary> read_summary(ByteView file);

// Whether the outlines and the cover lead from that seal, which had that frontier, to the header.
// This says nothing of the other fields of `before`.
bool follows(const Summary& summary, const SealHeader& before, const Frontier& frontier);

}  // namespace pledger::ledger
