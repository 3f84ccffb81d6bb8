// The seals that a validator keeps whole, packed into large files.
#pragma once

#include <deque>
#include <mutex>

#include "store/archive_index.h"

namespace pledger::store {

// One thread at a time may add the next seal, while any others call the rest.
class Archive {
 public:
  static constexpr uint64_t kSegmentBytes = 256 << 20;

  // Reads only the list of files and the end of the last index, which it makes durable. `disk`
  // must outlive it.
  static Result<std::unique_ptr<Archive>> open(FileSystem& disk,
                                               uint64_t segment_bytes = kSegmentBytes);

  ledger::SealNumber first() const;    // The oldest that was neither dropped nor lost.
  ledger::SealNumber last() const;     // The newest seal that can be read; 0 if there is none.
  ledger::SealNumber durable() const;  // The newest that survives a crash.

  // kNotFound beyond last(). kDamaged if the seal was dropped, or if the checksum fails: `put` a
  // peer's copy.
  Result<Bytes> read(ledger::SealNumber number, ledger::Part part) const;
  Result<ledger::SealFiles> read(ledger::SealNumber number) const;
  // Some bytes of a file, or fewer where it ends, with no checksum compared.
  Result<Bytes> read_unchecked(ledger::SealNumber number, ledger::Part part, uint64_t offset,
                               size_t size) const;
  Result<ledger::SealHeader> header(ledger::SealNumber number) const;
  Result<uint64_t> bytes_of(ledger::SealNumber number) const;  // Of its three files.
  // The headers that end at `last`, as far back as they can be read and link up. It reads nothing
  // else, so no checksum is compared: the reader must know the last one's hash.
  std::vector<ledger::SealHeader> headers_back(ledger::SealNumber first,
                                               ledger::SealNumber last) const;

  // Appends seal last() + 1 without syncing it. An older seal is repaired, durably, if
  // it is damaged. The caller has checked that the files are this ledger's. A failure changes
  // nothing.
  Result<> put(const ledger::SealFiles& files);

  // As `put`, but a new seal is only kept in memory, where it can be read, for another thread to
  // write by `write_held` or `sync`.
  Result<> hold(std::shared_ptr<const ledger::SealFiles> files);
  size_t held_bytes() const;
  Result<> write_held();

  // Makes every seal so far durable. After kDiskFull, try again; after others, open again.
  Result<> sync();

  // Removes the files, other than the newest, that have no seal after this one.
  Result<> drop_through(ledger::SealNumber number);
  // Removes every seal, and makes the one after this the next. Nothing else may use the archive.
  Result<> restart_after(ledger::SealNumber number);

 private:
  struct Place {
    ledger::SealNumber segment = 0;  // Named for its first seal.
    SealSlot slot;
  };
  struct Unsynced {
    Place place;
    std::shared_ptr<File> file;
  };

  Archive(FileSystem& disk, uint64_t segment_bytes) : disk_(disk), segment_bytes_(segment_bytes) {}
  Result<> find_last();
  ledger::SealNumber first_indexed() const;  // Needs `mutex_`.
  void find_first();
  Result<Place> locate(ledger::SealNumber number) const;
  Result<Bytes> read_in_place(ledger::SealNumber number, size_t part) const;
  Result<ledger::SealHeader> unchecked_header(ledger::SealNumber number) const;
  std::shared_ptr<const ledger::SealFiles> find_held(ledger::SealNumber number) const;
  ledger::SealNumber last_written() const;
  Result<Unsynced> append(ledger::SealNumber number, const ledger::SealFiles& files);
  Result<> repair(ledger::SealNumber number, const ledger::SealFiles& files);
  Result<> start_segment(ledger::SealNumber number);
  Result<> remove_before(ledger::SealNumber number);
  Result<> sync_oldest(std::span<const Unsynced> seals);

  FileSystem& disk_;
  const uint64_t segment_bytes_;

  std::mutex write_mutex_;  // Held to write or sync a segment, and for these six.
  // Each opening starts its own segment, so older files never change.
  std::shared_ptr<File> tail_;
  ledger::SealNumber tail_segment_ = 0;
  uint64_t tail_bytes_ = 0;
  std::optional<Error> lost_writes_;
  std::optional<ArchiveIndex> index_;  // Of the segment that was synced last.
  bool has_index_failed_ = false;

  mutable std::mutex mutex_;  // Never held over I/O.
  std::vector<ledger::SealNumber> segments_;
  // Those just before the first segment that have been repaired, since their index was lost.
  ledger::SealNumber mended_ = 0;
  ledger::SealNumber durable_ = 0;
  std::deque<Unsynced> unsynced_;  // From durable_ + 1. An index lists only synced seals.
  std::deque<std::shared_ptr<const ledger::SealFiles>> held_;  // After those.
  size_t held_bytes_ = 0;
};

}  // namespace pledger::store
