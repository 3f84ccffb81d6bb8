// Every seal since the genesis, packed into large files.
#pragma once

#include <deque>
#include <mutex>

#include "ledger/seal.h"
#include "store/file_system.h"

namespace pledger::store {

// One thread at a time may `put`, while any others call the rest.
class Archive {
 public:
  static constexpr uint64_t kSegmentBytes = 256 << 20;

  // Reads only the list of files and the last index, and changes nothing. `disk` must outlive it.
  static Result<std::unique_ptr<Archive>> open(FileSystem& disk,
                                               uint64_t segment_bytes = kSegmentBytes);

  ledger::SealNumber last() const;     // The newest seal that can be read; 0 if there is none.
  ledger::SealNumber durable() const;  // The newest that survives a crash.

  // kNotFound beyond last(). kDamaged if the checksum fails: `put` a peer's copy.
  Result<Bytes> read(ledger::SealNumber number, ledger::Part part) const;
  Result<ledger::SealFiles> read(ledger::SealNumber number) const;

  // Appends seal last() + 1 without waiting for the disk. An older seal is repaired, durably, if
  // it is damaged. The caller has checked that the files are this ledger's. A failure changes
  // nothing.
  Result<> put(const ledger::SealFiles& files);

  // Makes every seal that was put durable.
  Result<> sync();

 private:
  struct Slot;
  struct Unsynced;

  Archive(FileSystem& disk, uint64_t segment_bytes);
};

}  // namespace pledger::store
