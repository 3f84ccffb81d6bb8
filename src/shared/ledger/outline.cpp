#include "ledger/outline.h"

#include "crypto/hash.h"

namespace pledger::ledger {

Outline outline_of(const SealHeader& header, std::vector<Tag> hints,
                   std::span<const FieldChange> changes, const RunningSums& running_sums,
                   std::vector<ActNotice> acts) {
  Outline outline{header.unix_time_ms, std::move(hints), {}, std::move(acts)};
  for (uint32_t at = 0; at < changes.size(); ++at) {
    if (std::ranges::count(running_sums, at) == 0) outline.changes.push_back(changes[at]);
  }
  return outline;
}

Outline outline_of(const SealHeader& header, const Scan& scan) {
  std::vector<Tag> hints(scan.rows.size());
  std::ranges::transform(scan.rows, hints.begin(),
                         [](const ScanRow& row) { return row.delivery.peer_tag; });
  return outline_of(header, std::move(hints), scan.changes, scan.running_sums, scan.acts);
}

Outline outline_of(const SealHeader& header, const PackedScan& scan) {
  return outline_of(header, scan.rows.peer_tags(), scan.changes, scan.running_sums, scan.acts);
}

OutlineHash hash_after(const OutlineHash& before, const Outline& outline) {
  return crypto::hash<OutlineHash>("pledger.outlines", before, outline);
}

}  // namespace pledger::ledger
