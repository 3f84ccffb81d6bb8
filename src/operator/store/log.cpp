// A segment is a header and then frames, one for each group. A frame is written only once the one
// before it is durable, so a bad frame with any frame after it is damage, and not a torn write.
//
// A small file, the mark, is named for the newest segment and says where that ends. Without it,
// a log that has lost its end would look like a whole, earlier log. It is written only once what it
// tells of is durable, so it never runs ahead, and one that is missing, bad or behind is no fault.
#include "store/log.h"

#include <algorithm>
#include <deque>

#include "crypto/random.h"
#include "store/checked_file.h"
#include "store/names.h"

namespace pledger::store {
namespace {

constexpr uint8_t kLogVersion = 1;
constexpr uint8_t kMarkVersion = 1;
// A busy validator drops this many segments at once.
constexpr size_t kMaxSpares = 10;

struct SegmentHeader {
  // Starts each frame. It is random, so neither a reused file's old frames nor a client's bytes
  // can pass for one.
  uint64_t salt = 0;
  uint64_t previous_size = 0;  // Where the segment before this one ends.
};
constexpr size_t kHeaderBytes = 1 + sizeof(SegmentHeader) + sizeof(Checksum);
constexpr size_t kFramePrefixBytes = sizeof(uint64_t) + sizeof(uint32_t);

// What the mark holds. A segment's first frame needs none, since no segment is named without one.
struct MarkedEnd {
  uint64_t salt = 0;  // Of the segment that is meant.
  uint64_t end = 0;
};

// Returns where the frame ends. The log is read only at a start, so it stays out of the page cache.
Result<uint64_t> write_frame(File& file, uint64_t salt, uint64_t offset,
                             std::span<const ByteView> records) {
  size_t size = 0;
  for (const ByteView record : records) size += encoded_size(record);
  const Bytes prefix = encode(salt, static_cast<uint32_t>(size));
  std::deque<Bytes> lengths;
  std::vector<ByteView> frame{prefix};
  for (const ByteView record : records) {
    frame.emplace_back(lengths.emplace_back(encode(static_cast<uint32_t>(record.size()))));
    frame.push_back(record);
  }
  const Bytes checksum = encode(checksum_of_portions(frame, offset));
  frame.emplace_back(checksum);
  PLEDGER_TRY(file.write_bulk(offset, frame));
  return offset + prefix.size() + size + checksum.size();
}

// The encoded records of the frame at `offset`, if it is whole.
std::optional<ByteView> frame_at(ByteView segment, uint64_t salt, uint64_t offset) {
  Decoder decoder(segment.subspan(offset));
  uint64_t found_salt = 0;
  uint32_t size = 0;
  if (!decoder.read(found_salt) || found_salt != salt || !decoder.read(size)) return {};
  if (size + sizeof(Checksum) > decoder.rest().size()) return {};
  const auto frame = without_checksum(
      segment.subspan(offset, kFramePrefixBytes + size + sizeof(Checksum)), offset);
  if (!frame) return {};
  return frame->subspan(kFramePrefixBytes);
}

bool has_frame_after(ByteView segment, uint64_t salt, uint64_t offset) {
  return as_text(segment).find(as_text(encode(salt)), offset + 1) != std::string_view::npos;
}

// Returns where the last whole frame ends.
uint64_t visit_frames(ByteView segment, uint64_t salt, const std::function<void(ByteView)>& visit) {
  uint64_t end = kHeaderBytes;
  Bytes record;
  while (const auto records = frame_at(segment, salt, end)) {
    for (Decoder decoder(*records); decoder.read(record);) visit(record);
    end += kFramePrefixBytes + records->size() + sizeof(Checksum);
  }
  return end;
}

// Durable. A log with no segment has no mark.
Result<> mark_newest(FileSystem& disk, SegmentNumber number) {
  if (number == 0) return remove_all(disk, kNewestLogPrefix);
  const std::string name = numbered_name(kNewestLogPrefix, number);
  const auto marks = list_own(disk, kNewestLogPrefix);
  PLEDGER_TRY(marks);
  if (marks->empty()) {
    PLEDGER_TRY(disk.open(name, Open::create));
  } else if (marks->back() != name) {
    PLEDGER_TRY(disk.rename(marks->back(), name));
  }
  return disk.sync_names();
}

Result<MarkedEnd> read_mark(FileSystem& disk, SegmentNumber number) {
  auto mark = load_checked<MarkedEnd>(disk, numbered_name(kNewestLogPrefix, number), kMarkVersion);
  return mark || !is_lost(mark.error()) ? mark : MarkedEnd{};
}

Result<SegmentHeader> read_header(FileSystem& disk, SegmentNumber number) {
  const std::string name = numbered_name(kLogPrefix, number);
  const auto bytes = read_range(disk, name, 0, kHeaderBytes);
  PLEDGER_TRY(bytes);
  const auto header = without_checksum(*bytes, number);
  if (!header) return damaged(name);
  return decode_versioned<SegmentHeader>(kLogVersion, *header);
}

}  // namespace

Result<Log> Log::open(FileSystem& disk, const Visitor& visit) {
  const auto numbers = list_numbers(disk, kLogPrefix);
  PLEDGER_TRY(numbers);
  // A killed process may have left changes that are only in the kernel's memory.
  PLEDGER_TRY(disk.sync_names());
  const auto marks = list_numbers(disk, kNewestLogPrefix);
  PLEDGER_TRY(marks);
  if (!marks->empty() && (numbers->empty() || numbers->back() < marks->back())) {
    return fail(kDamaged, numbered_name(kLogPrefix, marks->back()) + " is missing");
  }
  Log log(disk);
  if (numbers->empty()) return log;
  log.oldest_ = numbers->front();
  if (numbers->back() - log.oldest_ + 1 != numbers->size()) {
    return fail(kDamaged, "a segment of the log is missing");
  }
  for (const SegmentNumber number : *numbers) {
    PLEDGER_TRY(log.replay(number, number == numbers->back(), visit));
  }
  const auto mark = read_mark(disk, log.segment());
  PLEDGER_TRY(mark);
  if (mark->salt == log.current_.salt && mark->end > log.current_.size) {
    return fail(kDamaged, numbered_name(kLogPrefix, log.segment()) + " has lost its end");
  }
  // Only a disk with no room even for a name does without, until the next segment.
  const auto marked = mark_newest(disk, log.segment());
  if (!marked && marked.error().code != kDiskFull) return fail(marked.error());
  // The last group may be one that a crash kept from the mark. The next write tries again.
  std::ignore = log.mark_end(log.current_.size);
  return log;
}

Result<> Log::replay(SegmentNumber number, bool is_last, const Visitor& visit) {
  const std::string name = numbered_name(kLogPrefix, number);
  // Before any reading, since the sync of the last frame may have failed before this start.
  auto file = disk_->open(name, is_last ? Open::update : Open::read);
  PLEDGER_TRY(file);
  const auto header = read_header(*disk_, number);
  PLEDGER_TRY(header);
  const auto bytes = is_last ? read_whole(*disk_, name)
                             : read_header(*disk_, number + 1).and_then([&](const auto& next) {
                                 return read_range(*disk_, name, 0, next.previous_size);
                               });
  PLEDGER_TRY(bytes);
  const uint64_t end =
      visit_frames(*bytes, header->salt, [&](ByteView record) { visit(number, record); });
  // A segment gets its name only once its first frame is durable.
  const bool ends_early = is_last
                              ? end == kHeaderBytes || has_frame_after(*bytes, header->salt, end)
                              : end != bytes->size();
  if (ends_early) return damaged(name);
  current_ = {number, header->salt, end, std::move(*file)};
  return {};
}

Result<> Log::check_end() const {
  if (current_.number == 0) return {};
  const std::string name = numbered_name(kLogPrefix, current_.number);
  const auto bytes = read_range(*disk_, name, 0, current_.size);
  PLEDGER_TRY(bytes);
  if (visit_frames(*bytes, current_.salt, [](ByteView) {}) != current_.size) return damaged(name);
  return {};
}

Result<> Log::set_aside(FileSystem& disk) {
  const auto earlier = list_own(disk, kSetAsidePrefix);
  PLEDGER_TRY(earlier);
  std::string prefix;
  const auto has_prefix = [&](const std::string& name) { return name.starts_with(prefix); };
  for (uint64_t number = 1; prefix.empty() || std::ranges::any_of(*earlier, has_prefix); ++number) {
    prefix = numbered_name(kSetAsidePrefix, number) + "-";
  }
  // Newest first: if this is interrupted, what is left is a log as it once was.
  const auto names = list_own(disk, kLogPrefix);
  PLEDGER_TRY(names);
  for (auto name = names->rbegin(); name != names->rend(); ++name) {
    PLEDGER_TRY(disk.rename(*name, prefix + *name));
  }
  return mark_newest(disk, 0);
}

Result<> Log::write(std::span<const ByteView> records) {
  if (needs_new_segment()) return write_in_new_segment(records);
  PLEDGER_TRY(settle_doubt());
  if (!mark_) PLEDGER_TRY(mark_end(current_.size));  // So that it needs no room afterwards.
  // A file that fails is given up: it may lie on a bad sector, or keep later writes only in memory.
  // A write that is refused for lack of room does it no harm.
  const auto end = write_frame(*current_.file, current_.salt, current_.size, records);
  if (!end && end.error().code != kDiskFull) current_.file.reset();
  PLEDGER_TRY(end);
  const Result<> synced = current_.file->sync().and_then([&] { return mark_end(*end); });
  if (!synced) current_.file.reset();
  PLEDGER_TRY(synced);
  current_.size = *end;
  return {};
}

Result<> Log::mark_end(uint64_t end) {
  const std::string name = numbered_name(kNewestLogPrefix, current_.number);
  if (!mark_) {
    PLEDGER_TRY(mark_newest(*disk_, current_.number));
    auto file = disk_->open(name, Open::update);
    PLEDGER_TRY(file);
    mark_ = std::move(*file);
  }
  const Bytes mark = with_checksum(encode_versioned(kMarkVersion, MarkedEnd{current_.salt, end}));
  Result<> marked = mark_->write(0, mark).and_then([&] { return mark_->sync(); });
  if (!marked) mark_.reset();
  // It may lie on a bad sector, so the next try makes another file.
  if (!marked && marked.error().code != kDiskFull) std::ignore = disk_->remove(name);
  return marked;
}

Result<> Log::write_in_new_segment(std::span<const ByteView> records) {
  PLEDGER_TRY(settle_doubt());
  const auto spares = list_own(*disk_, kSparePrefix);
  PLEDGER_TRY(spares);
  const std::string spare = spares->empty() ? numbered_name(kSparePrefix, 0) : spares->front();
  auto next = fill_spare(spare, spares->empty() ? Open::create : Open::update, records);
  // It may lie on a bad sector, so the next try takes another file.
  if (!next && next.error().code != kDiskFull) std::ignore = disk_->remove(spare);
  PLEDGER_TRY(next);
  names_in_doubt_ = true;
  PLEDGER_TRY(disk_->rename(spare, numbered_name(kLogPrefix, next->number)));
  PLEDGER_TRY(disk_->sync_names());
  PLEDGER_TRY(mark_newest(*disk_, next->number));
  names_in_doubt_ = false;
  current_ = std::move(*next);
  return {};
}

Result<Log::Segment> Log::fill_spare(const std::string& name, Open mode,
                                     std::span<const ByteView> records) {
  auto file = disk_->open(name, mode);
  PLEDGER_TRY(file);
  const SegmentNumber number = current_.number + 1;
  const SegmentHeader header{crypto::random<uint64_t>(), current_.size};
  PLEDGER_TRY((*file)->write(0, with_checksum(encode_versioned(kLogVersion, header), number)));
  const auto end = write_frame(**file, header.salt, kHeaderBytes, records);
  PLEDGER_TRY(end);
  PLEDGER_TRY((*file)->sync());
  return Segment{number, header.salt, *end, std::move(*file)};
}

Result<> Log::settle_doubt() {
  if (!names_in_doubt_) return {};
  PLEDGER_TRY(mark_newest(*disk_, current_.number));
  PLEDGER_TRY(disk_->remove(numbered_name(kLogPrefix, current_.number + 1)));
  PLEDGER_TRY(disk_->sync_names());
  names_in_doubt_ = false;
  return {};
}

Result<> Log::drop_before(SegmentNumber first_kept) {
  PLEDGER_TRY(settle_doubt());
  for (; oldest_ < std::min(first_kept, current_.number); ++oldest_) {
    const std::string name = numbered_name(kLogPrefix, oldest_);
    const auto spares = list_own(*disk_, kSparePrefix);
    PLEDGER_TRY(spares);
    names_in_doubt_ = true;
    PLEDGER_TRY(spares->size() < kMaxSpares && disk_->open(name, Open::read)
                    ? disk_->rename(name, numbered_name(kSparePrefix, oldest_))
                    : disk_->remove(name));
    // Or a crash could bring the segment back after it was written over.
    PLEDGER_TRY(disk_->sync_names());
    names_in_doubt_ = false;
  }
  return {};
}

}  // namespace pledger::store
