#include "store/archive.h"

#include <algorithm>
#include <numeric>

#include "store/names.h"

namespace pledger::store {
namespace {

using ledger::SealFiles;
using ledger::SealNumber;

constexpr uint8_t kRepairVersion = 1;
constexpr uint64_t kSegmentSeals = 1 << 16;  // Bounds the index that opening reads.
constexpr uint32_t kMostHeaderBytes = 512;

std::string seal_name(SealNumber number) { return "seal " + std::to_string(number); }

Result<SealNumber> number_of(const SealFiles& files) {
  return ledger::read_header(files[index_of(ledger::Part::scan)]).map([](const auto& header) {
    return header.number;
  });
}

}  // namespace

Result<std::unique_ptr<Archive>> Archive::open(FileSystem& disk, uint64_t segment_bytes) {
  std::unique_ptr<Archive> archive(new Archive(disk, segment_bytes));
  auto segments = list_numbers(disk, kIndexPrefix);
  PLEDGER_TRY(segments);
  archive->segments_ = std::move(*segments);
  PLEDGER_TRY(archive->find_last());
  archive->find_first();
  return archive;
}

void Archive::find_first() {
  for (SealNumber next = first(); disk_.open(numbered_name(kRepairPrefix, next - 1), Open::read);
       next = first()) {
    const std::lock_guard lock(mutex_);
    if (first_indexed() - mended_ == next) ++mended_;
  }
}

// With no index, the next seal to be synced starts one.
SealNumber Archive::first_indexed() const {
  return segments_.empty() ? durable_ + 1 : segments_.front();
}

Result<> Archive::find_last() {
  if (segments_.empty()) return {};
  return ArchiveIndex(disk_, segments_.back()).recover().map([&](size_t count) {
    durable_ = segments_.back() + count - 1;
    if (count == 0) segments_.pop_back();
  });
}

SealNumber Archive::first() const {
  const std::lock_guard lock(mutex_);
  return first_indexed() - mended_;
}

SealNumber Archive::last() const {
  const std::lock_guard lock(mutex_);
  return durable_ + unsynced_.size() + held_.size();
}

SealNumber Archive::last_written() const {
  const std::lock_guard lock(mutex_);
  return durable_ + unsynced_.size();
}

size_t Archive::held_bytes() const {
  const std::lock_guard lock(mutex_);
  return held_bytes_;
}

std::shared_ptr<const SealFiles> Archive::find_held(SealNumber number) const {
  const std::lock_guard lock(mutex_);
  const SealNumber first = durable_ + unsynced_.size() + 1;
  return number >= first && number - first < held_.size() ? held_[number - first] : nullptr;
}

SealNumber Archive::durable() const {
  const std::lock_guard lock(mutex_);
  return durable_;
}

Result<Archive::Place> Archive::locate(SealNumber number) const {
  std::unique_lock lock(mutex_);
  if (number > durable_) return unsynced_[number - durable_ - 1].place;
  const auto after = std::ranges::upper_bound(segments_, number);
  if (after == segments_.begin()) return damaged(seal_name(number));
  const SealNumber segment = *std::prev(after);
  lock.unlock();
  return ArchiveIndex(disk_, segment).read(number).map([&](const SealSlot& slot) {
    return Place{segment, slot};
  });
}

Result<Bytes> Archive::read_in_place(SealNumber number, size_t part) const {
  const auto place = locate(number);
  PLEDGER_TRY(place);
  const SealSlot& slot = place->slot;
  const uint64_t offset = std::accumulate(&slot.sizes[0], &slot.sizes[part], slot.offset);
  auto bytes =
      read_range(disk_, numbered_name(kSealsPrefix, place->segment), offset, slot.sizes[part]);
  if (bytes && checksum_of(*bytes) != slot.checksums[part]) return damaged(seal_name(number));
  return bytes;
}

Result<Bytes> Archive::read(SealNumber number, ledger::Part part) const {
  if (number == 0 || number > last()) return fail(kNotFound, "there is no " + seal_name(number));
  if (const auto held = find_held(number)) return (*held)[index_of(part)];
  auto bytes = read_in_place(number, index_of(part));
  if (bytes) return bytes;
  auto repaired =
      load_checked<SealFiles>(disk_, numbered_name(kRepairPrefix, number), kRepairVersion);
  if (repaired) return std::move((*repaired)[index_of(part)]);
  if (is_lost(bytes.error())) return damaged(seal_name(number));
  return bytes;
}

Result<SealFiles> Archive::read(SealNumber number) const {
  SealFiles files;
  for (const ledger::Part part : ledger::kParts) {
    auto bytes = read(number, part);
    PLEDGER_TRY(bytes);
    files[index_of(part)] = std::move(*bytes);
  }
  return files;
}

Result<ledger::SealHeader> Archive::header(SealNumber number) const {
  return read(number, ledger::Part::scan).and_then(ledger::read_header);
}

// A mended copy comes first, since the bytes in place are then wrong.
Result<Bytes> Archive::read_unchecked(SealNumber number, ledger::Part part, uint64_t offset,
                                      size_t size) const {
  if (number == 0 || number > last_written() ||
      disk_.open(numbered_name(kRepairPrefix, number), Open::read)) {
    return read(number, part).map([&](const Bytes& file) { return slice_of(file, offset, size); });
  }
  const auto place = locate(number);
  PLEDGER_TRY(place);
  const SealSlot& slot = place->slot;
  const uint64_t whole = slot.sizes[index_of(part)];
  offset = std::min(offset, whole);
  return read_range(
      disk_, numbered_name(kSealsPrefix, place->segment),
      std::accumulate(&slot.sizes[0], &slot.sizes[index_of(part)], slot.offset + offset),
      std::min(size, whole - offset));
}

Result<ledger::SealHeader> Archive::unchecked_header(SealNumber number) const {
  return read_unchecked(number, ledger::Part::scan, 0, kMostHeaderBytes)
      .and_then(ledger::read_header);
}

std::vector<ledger::SealHeader> Archive::headers_back(SealNumber first, SealNumber last) const {
  std::vector<ledger::SealHeader> headers;
  for (SealNumber number = last; number >= first; --number) {
    const auto found = unchecked_header(number);
    if (!found || (!headers.empty() && hash_of(*found) != headers.back().previous)) break;
    headers.push_back(*found);
  }
  std::ranges::reverse(headers);
  return headers;
}

Result<uint64_t> Archive::bytes_of(SealNumber number) const {
  if (number > 0 && number <= last_written()) {
    if (const auto place = locate(number)) {
      return std::reduce(place->slot.sizes.begin(), place->slot.sizes.end(), uint64_t{0});
    }
  }
  return read(number).map([](const SealFiles& files) { return ledger::size_of(files); });
}

Result<> Archive::put(const SealFiles& files) {
  const auto number = number_of(files);
  PLEDGER_TRY(number);
  if (*number != last() + 1) return repair(*number, files);
  PLEDGER_TRY(write_held());
  const std::lock_guard writing(write_mutex_);
  return append(*number, files).map([&](Unsynced written) {
    const std::lock_guard lock(mutex_);
    unsynced_.push_back(std::move(written));
  });
}

Result<> Archive::hold(std::shared_ptr<const SealFiles> files) {
  const auto number = number_of(*files);
  PLEDGER_TRY(number);
  if (*number != last() + 1) return repair(*number, *files);
  const std::lock_guard lock(mutex_);
  held_bytes_ += ledger::size_of(*files);
  held_.push_back(std::move(files));
  return {};
}

Result<> Archive::write_held() {
  const std::lock_guard writing(write_mutex_);
  for (SealNumber number = last_written() + 1, newest = last(); number <= newest; ++number) {
    const auto files = find_held(number);
    auto written = append(number, *files);
    PLEDGER_TRY(written);
    const std::lock_guard lock(mutex_);
    unsynced_.push_back(std::move(*written));
    held_.pop_front();
    held_bytes_ -= ledger::size_of(*files);
  }
  return {};
}

Result<> Archive::repair(SealNumber number, const SealFiles& files) {
  const auto held = read(number);
  if (held && *held != files) {
    return fail("diverged", "the archive holds a different " + seal_name(number));
  }
  if (!held) {
    if (held.error().code == kNotFound) return fail(held.error());
    // A file of its own: the segment may be shared by hard links, or lie on a bad sector.
    PLEDGER_TRY(save_checked(disk_, numbered_name(kRepairPrefix, number), kRepairVersion, files));
  }
  find_first();  // An earlier try may have left the file and then failed.
  return {};
}

Result<Archive::Unsynced> Archive::append(SealNumber number, const SealFiles& files) {
  if (!tail_ || tail_bytes_ >= segment_bytes_ || number - tail_segment_ >= kSegmentSeals) {
    PLEDGER_TRY(start_segment(number));
  }
  SealSlot slot{.offset = tail_bytes_};
  std::array<ByteView, ledger::kParts.size()> portions;
  for (size_t part = 0; part < files.size(); ++part) {
    portions[part] = files[part];
    slot.sizes[part] = files[part].size();
    slot.checksums[part] = checksum_of(files[part]);
  }
  PLEDGER_TRY(tail_->write_bulk(tail_bytes_, portions));
  tail_bytes_ += ledger::size_of(files);
  return Unsynced{{tail_segment_, slot}, tail_};
}

Result<> Archive::start_segment(SealNumber number) {
  // Segments that a crash left without an index would only take up space.
  const auto existing = list_numbers(disk_, kSealsPrefix);
  PLEDGER_TRY(existing);
  for (const SealNumber segment : *existing) {
    if (segment > number) PLEDGER_TRY(disk_.remove(numbered_name(kSealsPrefix, segment)));
  }
  auto file = disk_.open(numbered_name(kSealsPrefix, number), Open::create);
  PLEDGER_TRY(file);
  tail_ = std::move(*file);
  tail_segment_ = number;
  tail_bytes_ = 0;
  return {};
}

Result<> Archive::sync() {
  PLEDGER_TRY(write_held());
  const std::lock_guard writing(write_mutex_);
  if (lost_writes_) return fail(*lost_writes_);
  std::unique_lock lock(mutex_);
  const std::vector<Unsynced> seals(unsynced_.begin(), unsynced_.end());
  lock.unlock();
  for (auto from = seals.begin(); from != seals.end();) {
    const auto to = std::find_if(from, seals.end(),
                                 [&](const Unsynced& seal) { return seal.file != from->file; });
    PLEDGER_TRY(sync_oldest({from, to}));
    from = to;
  }
  return {};
}

Result<> Archive::drop_through(SealNumber number) {
  std::unique_lock lock(mutex_);
  const auto after = std::ranges::upper_bound(segments_, number + 1);
  if (after == segments_.begin()) return {};
  const SealNumber first = *segments_.erase(segments_.begin(), std::prev(after));
  mended_ = 0;
  lock.unlock();
  return remove_before(first);
}

Result<> Archive::restart_after(SealNumber number) {
  PLEDGER_TRY(sync());
  PLEDGER_TRY(remove_before(UINT64_MAX));
  segments_.clear();
  mended_ = 0;
  tail_.reset();
  durable_ = number;
  return disk_.sync_names();
}

// The oldest go first, and indexes before seals, so that a crash leaves a whole, shorter archive.
// What it leaves beside that goes with the next call.
Result<> Archive::remove_before(SealNumber number) {
  for (const char* prefix : {kIndexPrefix, kSealsPrefix, kRepairPrefix}) {
    const auto existing = list_numbers(disk_, prefix);
    PLEDGER_TRY(existing);
    for (const SealNumber first : *existing) {
      if (first < number) PLEDGER_TRY(disk_.remove(numbered_name(prefix, first)));
    }
  }
  return {};
}

// The seals are all of one segment.
Result<> Archive::sync_oldest(std::span<const Unsynced> seals) {
  if (const auto synced = seals.front().file->sync(); !synced) {
    // Linux drops the pages that it could not write, so a second sync would succeed falsely.
    lost_writes_ = Error{kIoError, synced.error().message};
    return fail(*lost_writes_);
  }
  const SealNumber first = durable() + 1;
  const SealNumber segment = seals.front().place.segment;
  std::vector<SealSlot> slots;
  for (const Unsynced& seal : seals) slots.push_back(seal.place.slot);
  if (first == segment) index_.emplace(disk_, segment);
  ArchiveIndex& index = index_.value();
  const Result<> listed =
      has_index_failed_ ? index.write_in_new_file(first, slots) : index.write(first, slots);
  has_index_failed_ = !listed;
  PLEDGER_TRY(listed);

  const std::lock_guard lock(mutex_);
  if (first == segment) segments_.push_back(segment);
  unsynced_.erase(unsynced_.begin(), unsynced_.begin() + seals.size());
  durable_ += seals.size();
  return {};
}

}  // namespace pledger::store
