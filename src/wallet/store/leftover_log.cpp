#include "wallet/store/leftover_log.h"

#include <algorithm>

#include "crypto/random.h"
#include "wallet/store/pages.h"

namespace pledger::wallet {
namespace {

constexpr size_t kFrameBytes = kFrameHeaderBytes + kPageBytes;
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
  bool has_commits = false;  // Before any bad frame.
  ByteView first_page;       // As the last of those leaves it, if any wrote it.
  size_t commits_left_out = 0;
  bool was_synced_after_break = false;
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
  for (size_t at = kLogHeaderBytes; at + kFrameHeaderBytes <= log.size(); at += kFrameBytes) {
    const uint32_t noted = big_endian_at(log, at + 4);
    if (!is_unbroken &&
        std::ranges::equal(log.subspan(at, kFrameHeaderBytes), sync_note(log, noted).bytes)) {
      contents.was_synced_after_break = contents.was_synced_after_break || noted > whole_frames;
      continue;
    }
    if (at + kFrameBytes > log.size()) break;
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
    if (is_commit) contents = {.has_commits = true, .first_page = first_page};
  }
  return contents;
}

std::optional<uint32_t> stamp_in(ByteView first_page, const crypto::Key& key) {
  if (first_page.size() != kPageBytes) return std::nullopt;
  return PageKeys(key, first_page).application_id(first_page);
}

}  // namespace

std::filesystem::path log_of(const std::filesystem::path& store) {
  return std::filesystem::path(store).concat("-wal");
}

uint32_t stamp_after(uint32_t stamp) {
  const uint32_t before = stamp & kHalf;
  return before << 16 | ((before + crypto::random_below(kHalf - 1)) % kHalf + 1);
}

SyncNote sync_note(ByteView log_header, uint32_t frames) {
  Bytes bytes(4);
  for (int shift = 24; shift >= 0; shift -= 8) bytes.push_back(frames >> shift);
  const ByteView salts_and_checksum = log_header.subspan(16, 16);
  bytes.insert(bytes.end(), salts_and_checksum.begin(), salts_and_checksum.end());
  return {static_cast<int64_t>(kLogHeaderBytes + (frames + size_t{1}) * kFrameBytes),
          std::move(bytes)};
}

LogVerdict judge_log(ByteView log, ByteView first_page, const crypto::Key& key) {
  constexpr LogVerdict kUnusable{.has_lost_writes = true, .may_be_replayed = false};
  const LogContents contents = read_log(log);
  if (first_page.empty()) return contents.has_commits ? kUnusable : LogVerdict{};
  // A power cut may tear the last commit, which nobody was told of.
  const LogVerdict verdict{.has_lost_writes =
                               contents.was_synced_after_break || contents.commits_left_out > 1};
  const std::optional<uint32_t> logs = stamp_in(contents.first_page, key);
  const std::optional<uint32_t> stores = stamp_in(first_page, key);
  if (!logs || !stores) return verdict;
  if (!std::ranges::equal(first_page.first(kPageSaltBytes),
                          contents.first_page.first(kPageSaltBytes))) {
    return kUnusable;
  }
  // A checkpoint has begun to copy this log, so a part of it would undo some pages and not others.
  if (*logs == *stores) return verdict.has_lost_writes && *logs != 0 ? kUnusable : verdict;
  return *logs != 0 && *logs >> 16 == (*stores & kHalf) ? verdict : kUnusable;
}

}  // namespace pledger::wallet
