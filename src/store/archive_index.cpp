#include "store/archive_index.h"

#include <algorithm>

#include "store/names.h"

namespace pledger::store {
namespace {

constexpr uint8_t kIndexVersion = 1;
constexpr size_t kEntryBytes = 37;  // A version, a slot and a checksum.
constexpr size_t kSmallestSectorBytes = 512;

// Zeros stand for the sectors that cannot be read.
Result<Bytes> read_around_bad_sectors(FileSystem& disk, const std::string& name) {
  const auto file = disk.open(name, Open::read);
  PLEDGER_TRY(file);
  const auto size = (*file)->size();
  PLEDGER_TRY(size);
  Bytes bytes(*size);
  for (size_t at = 0; at < bytes.size(); at += kSmallestSectorBytes) {
    const auto sector = (*file)->read(at, std::min(kSmallestSectorBytes, bytes.size() - at));
    if (!sector && sector.error().code != kDamaged) return fail(sector.error());
    if (sector) std::ranges::copy(*sector, bytes.data() + at);
  }
  return bytes;
}

}  // namespace

ArchiveIndex::ArchiveIndex(FileSystem& disk, ledger::SealNumber segment)
    : disk_(disk), segment_(segment), name_(numbered_name(kIndexPrefix, segment)) {}

// Bad entries at the end are torn writes. Any before a good one are damage, which reading finds.
Result<size_t> ArchiveIndex::recover() const {
  auto entries = read_whole(disk_, name_);
  const bool has_bad_sector = !entries && entries.error().code == kDamaged;
  if (has_bad_sector) entries = read_around_bad_sectors(disk_, name_);
  PLEDGER_TRY(entries);
  const auto is_whole = [&](size_t at) {
    const ByteView entry = ByteView(*entries).subspan(at * kEntryBytes, kEntryBytes);
    return without_checksum(entry, segment_ + at).has_value();
  };
  size_t count = entries->size() / kEntryBytes;
  while (count > 0 && !is_whole(count - 1)) --count;
  if (disk_.is_view()) return count;
  entries->resize(count * kEntryBytes);
  if (has_bad_sector) return replace_whole(disk_, name_, *entries).map([&] { return count; });
  // In place, so that a full disk can still be opened.
  const auto file = disk_.open(name_, Open::update);
  PLEDGER_TRY(file);
  PLEDGER_TRY((*file)->write(0, *entries));
  PLEDGER_TRY((*file)->sync());
  PLEDGER_TRY(disk_.sync_names());
  return count;
}

Result<SealSlot> ArchiveIndex::read(ledger::SealNumber number) const {
  const auto bytes = read_range(disk_, name_, (number - segment_) * kEntryBytes, kEntryBytes);
  PLEDGER_TRY(bytes);
  const auto entry = without_checksum(*bytes, number);
  if (!entry) return damaged(name_);
  return decode_versioned<SealSlot>(kIndexVersion, *entry);
}

Result<> ArchiveIndex::write(ledger::SealNumber first, std::span<const SealSlot> slots) const {
  Bytes entries;
  for (size_t at = 0; at < slots.size(); ++at) {
    const Bytes entry = with_checksum(encode_versioned(kIndexVersion, slots[at]), first + at);
    entries.insert(entries.end(), entry.begin(), entry.end());
  }
  const bool is_new = first == segment_;
  const auto file = disk_.open(name_, is_new ? Open::create : Open::update);
  PLEDGER_TRY(file);
  PLEDGER_TRY((*file)->write((first - segment_) * kEntryBytes, entries));
  PLEDGER_TRY((*file)->sync());
  return is_new ? disk_.sync_names() : Result<>{};
}

}  // namespace pledger::store
