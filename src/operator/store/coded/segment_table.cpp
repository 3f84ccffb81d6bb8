#include "store/coded/segment_table.h"

#include <fmt/format.h>

namespace pledger::store {

Extent SegmentTable::extent_in(const Segment& segment) {
  const uint64_t size = sizeof(uint32_t) + segment.plan.seals() * encoded_size(TableRow{});
  return {segment.content_bytes - size, size};
}

Result<SegmentTable> SegmentTable::read(const Segment& segment, ByteView bytes) {
  if (checksum_of(bytes) != segment.table_checksum) {
    return damaged(fmt::format("the table of segment {}", segment.plan.index));
  }
  return decode<std::vector<TableRow>>(bytes).map([&](std::vector<TableRow> rows) {
    return SegmentTable(segment.plan.first, std::move(rows));
  });
}

SegmentTable::SegmentTable(ledger::SealNumber first, std::vector<TableRow> rows)
    : first_(first), rows_(std::move(rows)), starts_{0} {
  for (const ledger::Part part : ledger::kParts) {
    for (const TableRow& row : rows_) starts_.push_back(starts_.back() + row[index_of(part)].size);
  }
}

Extent SegmentTable::extent_of(ledger::Part part, ledger::SealNumber first, size_t count) const {
  const size_t at = index_of(part) * rows_.size() + (first - first_);
  return {starts_.at(at), starts_.at(at + count) - starts_.at(at)};
}

Result<> SegmentTable::split(ByteView bytes, ledger::Part part, ledger::SealNumber first,
                             std::span<ledger::SealFiles> seals) const {
  for (size_t at = 0; at < seals.size(); ++at) {
    const FileEntry& expected = entry(first + at, part);
    const ByteView file = bytes.first(expected.size);
    if (checksum_of(file) != expected.checksum) {
      return damaged(fmt::format("a shard of seal {}", first + at));
    }
    seals[at][index_of(part)] = to_bytes(file);
    bytes = bytes.subspan(expected.size);
  }
  return {};
}

}  // namespace pledger::store
