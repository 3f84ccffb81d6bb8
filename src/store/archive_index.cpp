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

Bytes entries_of(ledger::SealNumber first, std::span<const SealSlot> slots) {
  Bytes entries;
  for (size_t at = 0; at < slots.size(); ++at) {
    const Bytes entry = with_checksum(encode_versioned(kIndexVersion, slots[at]), first + at);
    entries.insert(entries.end(), entry.begin(), entry.end());
  }
  return entries;
}

}  // namespace

ArchiveIndex::ArchiveIndex(FileSystem& disk, ledger::SealNumber segment)
    : disk_(disk), segment_(segment), name_(numbered_name(kIndexPrefix, segment)) {}

// Bad entries at the end are torn writes. Any before a good one are damage, which reading finds.
Result<size_t> ArchiveIndex::recover() const {
  // A kill or a failed sync may have left some entries only in the kernel's memory.
  if (!disk_.is_view()) PLEDGER_TRY(disk_.open(name_, Open::update));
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
  PLEDGER_TRY(has_bad_sector ? replace_whole(disk_, name_, *entries) : disk_.sync_names());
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
  const bool is_new = first == segment_;
  const auto file = disk_.open(name_, is_new ? Open::create : Open::update);
  PLEDGER_TRY(file);
  PLEDGER_TRY((*file)->write((first - segment_) * kEntryBytes, entries_of(first, slots)));
  PLEDGER_TRY((*file)->sync());
  return is_new ? disk_.sync_names() : Result<>{};
}

Result<> ArchiveIndex::write_in_new_file(ledger::SealNumber first,
                                         std::span<const SealSlot> slots) const {
  auto entries = first == segment_ ? Bytes() : read_whole(disk_, name_);  // See `recover`.
  PLEDGER_TRY(entries);
  entries->resize((first - segment_) * kEntryBytes);
  std::ranges::copy(entries_of(first, slots), std::back_inserter(*entries));
  return replace_whole(disk_, name_, *entries);
}

}  // namespace pledger::store
