// The write-ahead log that a crash leaves beside a store. SQLite replays it over whatever file is
// there, and takes its first bad frame for its end, so it is judged here first.
// https://sqlite.org/fileformat2.html#the_write_ahead_log has the format.
#pragma once

#include <filesystem>

#include "crypto/cipher.h"
#include "wallet/store/pages.h"

namespace pledger::wallet {

inline constexpr size_t kLogHeaderBytes = 32;
inline constexpr size_t kFrameHeaderBytes = 24;  // They begin with the number of the frame's page.
inline constexpr size_t kFrameBytes = kFrameHeaderBytes + kPageBytes;

// The header's salts and checksum, which are new each time that the log's file is used afresh.
inline constexpr size_t kLogIdOffset = 16;
// The end of the store's first page, with its HMAC, which is new after each checkpoint.
inline constexpr size_t kStoreIdOffset = kPageBytes - 32;

std::filesystem::path log_of(const std::filesystem::path& store);
// While the usual name has a damaged inode, the mark has a spare one.
std::filesystem::path mark_of(const std::filesystem::path& store);
bool needs_spare_mark(const std::filesystem::path& store);
// No spare has taken the damaged mark's place yet, so nothing says whether the log is whole.
bool has_lost_its_mark(const std::filesystem::path& store);

// A *stamp* ties a log to its store. The first write after each checkpoint puts a new one in the
// store's header, with a half that is random and a half that names the stamp before.
// A store of release 0.3 or earlier has 0.
uint32_t stamp_after(uint32_t stamp);

// The *mark* says how many frames the log must have. It lies in a file of its own, since a log that
// has lost its end looks just like one that a power cut tore. It never runs ahead of the log.
struct LogMark {
  enum class Stage : uint8_t {
    written,  // The store's file needs these frames, for as long as it has `store_id`.
    copying,  // A checkpoint has begun, and until it replaces `store_id` the file is a mix.
    copied,   // It has them all, and the log may go.
  };
  friend constexpr Stage last_value(Stage) { return Stage::copied; }

  Stage stage = Stage::written;
  uint32_t frames = 0;
  std::array<uint8_t, kLogHeaderBytes - kLogIdOffset> log_id{};
  std::array<uint8_t, kPageBytes - kStoreIdOffset> store_id{};
};

struct LogVerdict {
  bool is_half_copied = false;   // The store has old and new pages, and the log cannot mend that.
  bool has_lost_writes = false;  // It has or had commits that will not be in the store.
  bool may_be_replayed = true;
  uint32_t frames = 0;          // Those that will be.
  std::optional<LogMark> mark;  // If it is still true.
};

// `first_page` is that of the store's own file. An earlier release leaves no mark. A bad frame then
// means lost writes if two commits follow it, since a wallet syncs each before it writes the next.
LogVerdict judge_log(ByteView log, const std::optional<LogMark>& mark, ByteView first_page,
                     const crypto::Key& key);

}  // namespace pledger::wallet
