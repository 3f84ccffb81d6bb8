#include "wallet/store/leftover_log.h"

#include <algorithm>

#include "base/file_errors.h"
#include "crypto/random.h"

namespace pledger::wallet {
namespace {

constexpr uint32_t kLogMagic = 0x377f0682;  // With its last bit set, checksums are big-endian.
constexpr uint32_t kHalf = 0xffff;

// Runs over the log's header and then over each frame.
class LogChecksum {
 public:
  explicit LogChecksum(bool is_big_endian) : is_big_endian_(is_big_endian) {}

  void add(ByteView bytes) {
    for (size_t at = 0; at < bytes.size(); at += 8) {
      first_ += word(bytes, at) + second_;
      second_ += word(bytes, at + 4) + first_;
    }
  }
  bool is_at(ByteView bytes, size_t offset) const {
    return big_endian_at(bytes, offset) == first_ && big_endian_at(bytes, offset + 4) == second_;
  }

 private:
  uint32_t word(ByteView bytes, size_t at) const {
    return is_big_endian_ ? big_endian_at(bytes, at) : __builtin_bswap32(big_endian_at(bytes, at));
  }

  bool is_big_endian_;
  uint32_t first_ = 0;
  uint32_t second_ = 0;
};

struct LogContents {
  uint32_t frames = 0;  // Up to the last commit before any bad frame.
  ByteView first_page;  // As that commit leaves it, if any wrote it.
  size_t commits_left_out = 0;
};

LogContents read_log(ByteView log) {
  LogContents contents;
  if (log.size() < kLogHeaderBytes) return contents;
  LogChecksum sum((big_endian_at(log, 0) & 1) != 0);
  sum.add(log.first(24));
  const bool has_header = (big_endian_at(log, 0) & ~1U) == kLogMagic && sum.is_at(log, 24);
  bool is_unbroken = has_header;
  ByteView first_page;
  uint32_t whole_frames = 0;
  for (size_t at = kLogHeaderBytes; at + kFrameBytes <= log.size(); at += kFrameBytes) {
    const ByteView frame = log.subspan(at, kFrameBytes);
    const ByteView page = frame.subspan(kFrameHeaderBytes);
    const bool is_commit = big_endian_at(frame, 4) != 0;
    // The file is used again after each checkpoint, under new salts.
    const bool is_current =
        !has_header || std::ranges::equal(frame.subspan(8, 8), log.subspan(16, 8));
    sum.add(frame.first(8));
    sum.add(page);
    is_unbroken = is_unbroken && is_current && sum.is_at(frame, 16);
    if (!is_unbroken) {
      if (is_current && is_commit && big_endian_at(frame, 0) != 0) ++contents.commits_left_out;
      continue;
    }
    ++whole_frames;
    if (big_endian_at(frame, 0) == 1) first_page = page;
    if (is_commit) contents = {.frames = whole_frames, .first_page = first_page};
  }
  return contents;
}

std::optional<uint32_t> stamp_in(ByteView first_page, const crypto::Key& key) {
  if (first_page.size() != kPageBytes) return std::nullopt;
  return PageKeys(key, first_page).application_id(first_page);
}

bool has_id_of(const LogMark& mark, ByteView log) {
  return log.size() >= kLogHeaderBytes &&
         std::ranges::equal(mark.log_id, log.subspan(kLogIdOffset, mark.log_id.size()));
}

// A checkpoint of another program's, or another file in the store's place, outdates the mark.
std::optional<LogMark> as_it_stands(std::optional<LogMark> mark, ByteView log, ByteView first_page,
                                    bool is_first_page_sound) {
  if (!mark || first_page.size() != kPageBytes) return std::nullopt;
  if (std::ranges::equal(mark->store_id, first_page.subspan(kStoreIdOffset))) return mark;
  if (mark->stage != LogMark::Stage::copying) return std::nullopt;
  if (!is_first_page_sound) return mark;
  if (!has_id_of(*mark, log)) return std::nullopt;
  mark->stage = LogMark::Stage::copied;  // A checkpoint writes the first page last.
  return mark;
}

LogVerdict judge_by_mark(const LogMark& mark, ByteView log, uint32_t frames) {
  const bool is_marked_log = has_id_of(mark, log);
  const bool is_whole = mark.frames <= (is_marked_log ? frames : 0);
  if (is_whole || (mark.stage == LogMark::Stage::copied && !is_marked_log)) {
    return {.frames = frames, .mark = mark};
  }
  if (mark.stage == LogMark::Stage::written) return {.has_lost_writes = true, .frames = frames};
  // A part of the log would undo some pages of its checkpoint and not others.
  return {.is_half_copied = mark.stage == LogMark::Stage::copying, .may_be_replayed = false};
}

std::filesystem::path usual_mark_of(const std::filesystem::path& store) {
  return std::filesystem::path(store).concat("-mark");
}

// SQLite finds the store by the last hyphen.
std::filesystem::path spare_mark_of(const std::filesystem::path& store) {
  return std::filesystem::path(store).concat("-mark2");
}

bool may_exist(const std::filesystem::path& file) {
  std::error_code error;
  return std::filesystem::exists(file, error) || error;
}

}  // namespace

std::filesystem::path log_of(const std::filesystem::path& store) {
  return std::filesystem::path(store).concat("-wal");
}

bool needs_spare_mark(const std::filesystem::path& store) {
  return has_damaged_inode(usual_mark_of(store));
}

bool has_lost_its_mark(const std::filesystem::path& store) {
  return needs_spare_mark(store) && !may_exist(spare_mark_of(store));
}

// A spare that exists is the newer one, whatever `fsck` has made of the usual name since.
std::filesystem::path mark_of(const std::filesystem::path& store) {
  const bool is_spare = needs_spare_mark(store) || may_exist(spare_mark_of(store));
  return is_spare ? spare_mark_of(store) : usual_mark_of(store);
}

uint32_t stamp_after(uint32_t stamp) {
  const uint32_t before = stamp & kHalf;
  return before << 16 | ((before + crypto::random_below(kHalf - 1)) % kHalf + 1);
}

LogVerdict judge_log(ByteView log, const std::optional<LogMark>& mark, ByteView first_page,
                     const crypto::Key& key) {
  constexpr LogVerdict kUnusable{.has_lost_writes = true, .may_be_replayed = false};
  const LogContents contents = read_log(log);
  if (first_page.empty()) return contents.frames > 0 ? kUnusable : LogVerdict{};
  const std::optional<uint32_t> logs = stamp_in(contents.first_page, key);
  const std::optional<uint32_t> stores = stamp_in(first_page, key);
  const std::optional<LogMark> true_mark = as_it_stands(mark, log, first_page, stores.has_value());
  // A power cut may tear the last commit, which nobody was told of.
  const LogVerdict verdict =
      true_mark
          ? judge_by_mark(*true_mark, log, contents.frames)
          : LogVerdict{.has_lost_writes = contents.commits_left_out > 1, .frames = contents.frames};
  if (verdict.is_half_copied || !logs || !stores) return verdict;
  if (!std::ranges::equal(first_page.first(kPageSaltBytes),
                          contents.first_page.first(kPageSaltBytes))) {
    return kUnusable;
  }
  // A checkpoint has copied this log, or begun to, so a part of it would undo only some pages.
  if (*logs == *stores) return verdict.has_lost_writes && *logs != 0 ? kUnusable : verdict;
  return *logs != 0 && *logs >> 16 == (*stores & kHalf) ? verdict : kUnusable;
}

}  // namespace pledger::wallet
