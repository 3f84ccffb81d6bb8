// The write-ahead log that a crash leaves beside a store. SQLite replays it over whatever file is
// there, and takes its first bad frame for its end, so it is judged here first.
// https://sqlite.org/fileformat2.html#the_write_ahead_log has the format.
#pragma once

#include <filesystem>

#include "crypto/cipher.h"

namespace pledger::wallet {

inline constexpr size_t kLogHeaderBytes = 32;
inline constexpr size_t kFrameHeaderBytes = 24;  // They begin with the number of the frame's page.

std::filesystem::path log_of(const std::filesystem::path& store);

// A *stamp* ties a log to its store. The first write after each checkpoint puts a new one in the
// store's header, with a half that is random and a half that names the stamp before.
// A store of release 0.3 or earlier has 0.
uint32_t stamp_after(uint32_t stamp);

// Written after each sync, to say how many frames were durable. It is the header of a frame for
// page 0, which SQLite never replays. It lies one frame past them, so that it shares no block with
// them and is not lost along with one.
struct SyncNote {
  int64_t offset;
  Bytes bytes;
};
SyncNote sync_note(ByteView log_header, uint32_t frames);

struct LogVerdict {
  bool has_lost_writes = false;  // It has commits that will not be in the store.
  bool may_be_replayed = true;
};

// `first_page` is that of the store's own file. A bad frame means lost writes if a note of a sync
// follows it, or two commits, since a wallet syncs each before it writes the next.
LogVerdict judge_log(ByteView log, ByteView first_page, const crypto::Key& key);

}  // namespace pledger::wallet
