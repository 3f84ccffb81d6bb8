#include "store/run.h"

#include "store/names.h"

namespace pledger::store {
namespace {

constexpr uint8_t kVersion = 1;
constexpr uint32_t kPagesOffset = sizeof kVersion;
constexpr size_t kEntriesPerPage = 64;
// The log shares the disk, and its next sync waits for whatever is in flight. A run is read again
// by lookups and merges, so it goes through the page cache and not by `write_bulk`.
constexpr size_t kBytesPerSync = 2 << 20;

template <class T>
std::span<uint8_t> memory_of(std::span<T> items) {
  return {reinterpret_cast<uint8_t*>(items.data()), items.size_bytes()};
}

Result<> write_gently(File& file, std::initializer_list<ByteView> pieces) {
  uint64_t offset = 0;
  for (ByteView rest : pieces) {
    while (!rest.empty()) {
      const ByteView part =
          rest.first(std::min(rest.size(), kBytesPerSync - offset % kBytesPerSync));
      PLEDGER_TRY(file.write(offset, part));
      offset += part.size();
      rest = rest.subspan(part.size());
      if (offset % kBytesPerSync == 0) PLEDGER_TRY(file.sync());
    }
  }
  return file.sync();
}

}  // namespace

Run::Run(const RunLabel& label)
    : label_(label),
      pages_(label.entries / kEntriesPerPage + 1),
      filter_(filter_blocks_for(label.entries)) {}

std::string Run::name() const { return numbered_name(kRunPrefix, label_.number); }

ByteView Run::page_in(ByteView all_pages, size_t page) const {
  return all_pages.subspan(page_start(page), pages_[page].end - page_start(page));
}

// A counting sort into pages. Within a page, order does not matter.
Bytes Run::lay_out(std::span<const PackedEntry> entries) {
  const HashRange range = label_.range;
  const std::span<FilterBlock> blocks = filter_.items();
  std::vector<uint32_t> cursors(pages_.size());
  for (const PackedEntry& entry : entries) {
    cursors[range.part_of(entry.hash, pages_.size())] += entry.bytes().size();
    blocks[range.part_of(entry.hash, blocks.size())].add(FilterBlock::of(entry.hash));
  }
  for (size_t page = 0; page < pages_.size(); ++page) {
    pages_[page].end = page_start(page) + cursors[page];
    cursors[page] = page_start(page);
  }
  Bytes content(pages_.back().end);
  for (const PackedEntry& entry : entries) {
    uint32_t& cursor = cursors[range.part_of(entry.hash, pages_.size())];
    const ByteView bytes = entry.bytes();
    std::memcpy(content.data() + cursor, bytes.data(), bytes.size());
    cursor += bytes.size();
  }
  for (size_t page = 0; page < pages_.size(); ++page) {
    pages_[page].checksum = checksum_of(page_in(content, page));
  }
  return content;
}

Result<Run> Run::write(FileSystem& disk, uint64_t number, HashRange range,
                       std::span<const PackedEntry> entries) {
  Run run({.number = number, .range = range, .entries = static_cast<uint32_t>(entries.size())});
  const Bytes content = run.lay_out(entries);
  const ByteView table = memory_of<Page>(run.pages_);
  const ByteView filter = memory_of(run.filter_.items());
  run.label_.table_offset = kPagesOffset + content.size();
  run.label_.table_checksum = checksum_of(table);
  run.label_.filter_checksum = checksum_of(filter);
  const auto file = disk.open(run.name(), Open::create);
  PLEDGER_TRY(file);
  PLEDGER_TRY(write_gently(**file, {encode(kVersion), content, table, filter}));
  return run;
}

Result<Run> Run::load(FileSystem& disk, const RunLabel& label) {
  Run run(label);
  const auto table = memory_of<Page>(run.pages_);
  const auto filter = memory_of(run.filter_.items());
  const auto bytes = read_range(disk, run.name(), label.table_offset, table.size() + filter.size());
  PLEDGER_TRY(bytes);
  std::memcpy(table.data(), bytes->data(), table.size());
  std::memcpy(filter.data(), bytes->data() + table.size(), filter.size());
  if (checksum_of(table) != label.table_checksum || checksum_of(filter) != label.filter_checksum) {
    return damaged(run.name());
  }
  return run;
}

Result<std::optional<ledger::Spend>> Run::find(FileSystem& disk, const PackedEntry& wanted) const {
  const size_t page = label_.range.part_of(wanted.hash, pages_.size());
  const uint32_t start = page_start(page);
  const auto bytes = read_range(disk, name(), kPagesOffset + start, pages_[page].end - start);
  PLEDGER_TRY(bytes);
  if (checksum_of(*bytes) != pages_[page].checksum) return damaged(name());
  return find_packed(*bytes, wanted);
}

Result<Bytes> Run::read_entries(FileSystem& disk) const {
  auto content = read_range(disk, name(), kPagesOffset, pages_.back().end);
  PLEDGER_TRY(content);
  for (size_t page = 0; page < pages_.size(); ++page) {
    if (checksum_of(page_in(*content, page)) != pages_[page].checksum) return damaged(name());
  }
  return content;
}

}  // namespace pledger::store
