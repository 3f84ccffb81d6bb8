#include "store/run.h"

#include "base/check.h"
#include "store/names.h"

namespace pledger::store {
namespace {

constexpr uint8_t kRunVersion = 2;
// Fuller pages would take less disk, and more of them would overflow and cost a second read.
constexpr size_t kFillPercent = 85;
// The log shares the disk, and its next sync waits for whatever is in flight. A run is read again
// by lookups and merges, so it goes through the page cache and not by `write_bulk`.
constexpr size_t kBytesPerSync = 2 << 20;

// As it is stored. An entry that does not fit its home page goes to the next one with room.
struct Page {
  Checksum checksum;  // Of the rest.
  uint8_t version;
  uint8_t overflows;  // Whether an entry was passed on from here to the next page.
  uint16_t used;
  std::array<uint8_t, 4088> content;

  Checksum expected_checksum(uint64_t run, size_t page) const {
    return checksum_of({&version, sizeof(Page) - sizeof checksum}, run << 32 | page);
  }
};
static_assert(sizeof(Page) == 4096);

std::span<Page> pages_in(Bytes& bytes) {
  return {reinterpret_cast<Page*>(bytes.data()), bytes.size() / sizeof(Page)};
}

ByteView memory_of(std::span<const uint32_t> filter) {
  return {reinterpret_cast<const uint8_t*>(filter.data()), filter.size_bytes()};
}

Result<> write_gently(File& file, std::initializer_list<ByteView> portions) {
  uint64_t offset = 0;
  for (ByteView rest : portions) {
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

Run::Run(const RunLabel& label, size_t lanes)
    : label_(label),
      lanes_(lanes),
      filter_(filter_blocks_for(label.entries) * lanes, Placement::apart) {
  if (lanes == 0) label_.filter_checksum.reset();
}

void Run::take_lanes_of(ByteView filter) {
  const size_t blocks = filter_blocks_for(label_.entries);
  const size_t stride = filter.size() / blocks;
  const size_t kept = lanes_ * sizeof(uint32_t);
  PLEDGER_CHECK(kept <= stride);
  for (size_t block = 0; kept > 0 && block < blocks; ++block) {
    std::memcpy(&filter_.items()[block * lanes_], &filter[block * stride], kept);
  }
}

Run Run::thinned_to(size_t lanes) const {
  Run run(label_, lanes);
  run.take_lanes_of(memory_of(filter()));
  return run;
}

std::string Run::name() const { return numbered_name(kRunPrefix, label_.number); }

Bytes Run::lay_out(std::span<const PackedEntry> entries) {
  size_t total = 0;
  for (const PackedEntry& entry : entries) total += entry.bytes().size();
  label_.home_pages = total * 100 / kFillPercent / sizeof Page::content + 1;
  Bytes file(label_.home_pages * sizeof(Page));
  const size_t blocks = filter_blocks_for(label_.entries);
  // Apart from the pages, since lines that lie 4 KiB apart crowd each other out of the cache.
  std::vector<uint16_t> used(label_.home_pages);
  for (const PackedEntry& entry : entries) {
    const ByteView bytes = entry.bytes();
    size_t at = home_of(entry.hash);
    while (used[at] + bytes.size() > sizeof Page::content) {
      pages_in(file)[at].overflows = 1;
      if (++at < used.size()) continue;
      file.resize(file.size() + sizeof(Page));
      used.push_back(0);
    }
    std::ranges::copy(bytes, pages_in(file)[at].content.begin() + used[at]);
    used[at] += bytes.size();
    if (has_filter()) {
      const size_t block = label_.range.part_of(entry.hash, blocks);
      FilterBlock::of(entry.hash).add_to(filter_.items().subspan(block * kAllLanes));
    }
  }
  for (Page& page : pages_in(file)) {
    page.version = kRunVersion;
    page.used = used[label_.pages];
    page.checksum = page.expected_checksum(label_.number, label_.pages++);
  }
  return file;
}

Result<Run> Run::write(FileSystem& disk, uint64_t number, HashRange range,
                       std::span<const PackedEntry> entries, bool with_filter) {
  RunLabel label{
      .number = number, .range = range, .entries = static_cast<uint32_t>(entries.size())};
  if (with_filter) label.filter_checksum.emplace();
  Run run(label, with_filter ? kAllLanes : 0);
  const Bytes pages = run.lay_out(entries);
  const ByteView filter = memory_of(run.filter());
  if (with_filter) run.label_.filter_checksum = checksum_of(filter);
  const auto file = disk.open(run.name(), Open::create);
  PLEDGER_TRY(file);
  PLEDGER_TRY(write_gently(**file, {pages, filter}));
  return run;
}

Result<Run> Run::load(FileSystem& disk, const RunLabel& label, size_t lanes) {
  Run run(label, lanes);
  // Without a filter this reads nothing, and only shows that the file is there.
  const auto bytes = read_range(disk, run.name(), label.pages * sizeof(Page),
                                run.has_filter() ? filter_bytes(label.entries, kAllLanes) : 0);
  PLEDGER_TRY(bytes);
  if (run.has_filter() && checksum_of(*bytes) != label.filter_checksum) return damaged(run.name());
  run.take_lanes_of(*bytes);
  return run;
}

// The entries of these pages, and of those into which the last one overflows.
Result<Bytes> Run::read_pages(FileSystem& disk, size_t first, size_t last) const {
  Bytes packed;
  packed.reserve((last - first + 1) * sizeof(Page));
  for (size_t at = first; at <= last;) {
    auto bytes = read_range(disk, name(), at * sizeof(Page), (last - at + 1) * sizeof(Page));
    PLEDGER_TRY(bytes);
    for (const Page& page : pages_in(*bytes)) {
      if (page.checksum != page.expected_checksum(label_.number, at++)) return damaged(name());
      packed.insert(packed.end(), page.content.begin(), page.content.begin() + page.used);
    }
    last += pages_in(*bytes).back().overflows;
  }
  return packed;
}

Result<std::optional<ledger::Spend>> Run::find(FileSystem& disk, const PackedEntry& wanted) const {
  const size_t home = home_of(wanted.hash);
  return read_pages(disk, home, home).map([&](const Bytes& packed) {
    return find_packed(packed, wanted);
  });
}

void Run::read_ahead(FileSystem& disk, uint64_t hash) const {
  // If it fails, `find` will say why.
  const auto file = disk.open(name(), Open::read);
  if (file) (*file)->read_ahead(home_of(hash) * sizeof(Page), sizeof(Page));
}

Result<Bytes> Run::read_entries(FileSystem& disk, HashRange range) const {
  if (range.depth <= label_.range.depth) return read_pages(disk, 0, label_.pages - 1);
  return read_pages(disk, home_of(range.first()), home_of(range.last()));
}

}  // namespace pledger::store
