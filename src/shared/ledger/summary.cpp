#include "ledger/summary.h"

#include "base/check.h"

namespace pledger::ledger {

void Summary::append(Summary next) {
  PLEDGER_CHECK(next.first() == header.number + 1);
  header = next.header;
  cover.append(next.cover);
  std::ranges::move(next.outlines, std::back_inserter(outlines));
}

Summary summary_of(const SealHeader& header, const PackedScan& scan, Position end_before) {
  PLEDGER_CHECK(header.format >= Format::v3);
  Summary summary{header, {end_before}};
  summary.cover.pad_to(header.end - scan.rows.size());
  summary.cover.append(scan.rows.leaves());
  summary.outlines.push_back(outline_of(header, scan));
  return summary;
}

Bytes encode_summary(const Summary& summary) { return encode(summary.header.format, summary); }

Result<Summary> read_summary(ByteView file) {
  PLEDGER_TRY(read_header(file));
  auto summary = decode<Summary>(file.subspan(sizeof(Format)));
  PLEDGER_TRY(summary);
  const auto& [header, cover, outlines] = *summary;
  if (header.format < Format::v3 || outlines.empty() || outlines.size() > header.number ||
      !cover.is_well_formed() || cover.end != header.end) {
    return fail("malformed", "the summary's parts do not fit its header");
  }
  return summary;
}

bool follows(const Summary& summary, const SealHeader& before, const Frontier& frontier) {
  if (summary.first() != before.number + 1 || summary.cover.begin != frontier.size) return false;
  OutlineHash hash = before.outlines;
  for (const Outline& outline : summary.outlines) hash = hash_after(hash, outline);
  Cover all = cover_of(frontier);
  all.append(summary.cover);
  return hash == summary.header.outlines && frontier_of(all).root() == summary.header.root;
}

}  // namespace pledger::ledger
