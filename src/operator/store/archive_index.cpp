#include "store/archive_index.h"

#include <algorithm>

#include "store/names.h"

namespace pledger::store {
namespace {

constexpr uint8_t kIndexVersion = 1;
constexpr size_t kEntryBytes = 37;  // A version, a slot and a checksum.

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
// One that cannot be read counts, since it may be good, and room is made for an entry only once its
// seal is durable. A torn one that counted for that reason goes on counting once its seal is
// mended.
Result<size_t> ArchiveIndex::recover() const {
  // A kill or a failed sync may have left some entries only in the kernel's memory.
  const auto file = disk_.open(name_, disk_.is_view() ? Open::read : Open::update);
  PLEDGER_TRY(file);
  const auto size = (*file)->size();
  PLEDGER_TRY(size);
  size_t count = *size / kEntryBytes;
  for (; count > 0; --count) {
    const ledger::SealNumber number = segment_ + count - 1;
    const auto entry = (*file)->read((count - 1) * kEntryBytes, kEntryBytes);
    if (entry && without_checksum(*entry, number)) break;
    if (disk_.open(numbered_name(kRepairPrefix, number), Open::read)) break;
    if (!entry && entry.error().code != kDamaged) return fail(entry.error());
    if (!entry) break;
  }
  if (!disk_.is_view()) PLEDGER_TRY(disk_.sync_names());
  return count;
}

Result<SealSlot> ArchiveIndex::read(ledger::SealNumber number) const {
  const auto bytes = read_range(disk_, name_, (number - segment_) * kEntryBytes, kEntryBytes);
  PLEDGER_TRY(bytes);
  const auto entry = without_checksum(*bytes, number);
  if (!entry) return damaged(name_);
  return decode_versioned<SealSlot>(kIndexVersion, *entry);
}

Result<> ArchiveIndex::write(ledger::SealNumber first, std::span<const SealSlot> slots) {
  const bool is_new = first == segment_;
  auto file = file_ ? std::move(file_) : disk_.open(name_, is_new ? Open::create : Open::update);
  PLEDGER_TRY(file);
  PLEDGER_TRY((*file)->write((first - segment_) * kEntryBytes, entries_of(first, slots)));
  PLEDGER_TRY((*file)->sync());
  if (is_new) PLEDGER_TRY(disk_.sync_names());
  file_ = std::move(*file);
  return {};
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
