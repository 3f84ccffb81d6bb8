// A seal's outline is what a light wallet reads in place of its scan file. From format 3, each
// header has a running hash of the outlines, so one header vouches for any number before it.
#pragma once

#include "ledger/packed_scan.h"

namespace pledger::ledger {

// The field of kSystem whose items are the FieldKeys of all sums that an outline has left out.
inline constexpr const char* kRunningSumsField = "running_sums";

struct Outline {
  uint64_t unix_time_ms = 0;
  std::vector<Tag> hints;  // One for each row.
  // All but the running sums, which change with nearly every seal. A seal that has an act, or that
  // ends a period, states every such sum again. So a light wallet's fields are exact at those.
  std::vector<FieldChange> changes;
  std::vector<ActNotice> acts;
  bool operator==(const Outline&) const = default;
};

Outline outline_of(const SealHeader& header, std::vector<Tag> hints,
                   std::span<const FieldChange> changes, const RunningSums& running_sums,
                   std::vector<ActNotice> acts);
Outline outline_of(const SealHeader& header, const Scan& scan);
Outline outline_of(const SealHeader& header, const PackedScan& scan);

// `before` is that of the previous header, and so is zero after a seal of an earlier format.
OutlineHash hash_after(const OutlineHash& before, const Outline& outline);

}  // namespace pledger::ledger
