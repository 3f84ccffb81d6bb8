// The write-ahead log: groups of opaque records in numbered segments. Two syncs cover a group.
#pragma once

#include <functional>

#include "store/file_system.h"

namespace pledger::store {

using SegmentNumber = uint64_t;  // From 1.

// For one thread at a time.
class Log {
 public:
  // The record's bytes last only for the call.
  using Visitor = std::function<void(SegmentNumber segment, ByteView record)>;

  // Visits every kept record in order. All are durable. A torn last group is left out, unless its
  // write had succeeded. Anything else that is wrong gives kDamaged, perhaps after some visits:
  // mark the disk blank, `set_aside` the log and open it again. The caller must notice if the
  // oldest segments are lost.
  static Result<Log> open(FileSystem& disk, const Visitor& visit);
  // Renames the segments, so that the log is empty and nothing that they hold is lost.
  static Result<> set_aside(FileSystem& disk);

  // Appends the records and syncs: after a crash the log has all of them or none. After a failure
  // the log is still usable; the failed group may survive a crash only until a later write works.
  Result<> write(std::span<const ByteView> records);
  // The same, as the first group of the next segment.
  Result<> write_in_new_segment(std::span<const ByteView> records);
  // Writes and syncs what is there already, to show that the disk works. It needs no room.
  Result<> exercise() { return mark_end(current_.size); }
  // Whether `write` would begin a segment too: the log is empty, or a write to this one failed.
  bool needs_new_segment() const { return !current_.file; }

  // Drops the segments below `first_kept`, never the current one. Their files are reused, which
  // makes syncs cheaper: so keep segments about equal in size.
  Result<> drop_before(SegmentNumber first_kept);

  // Fails unless the newest segment still holds all that was written to it.
  Result<> check_end() const;

  SegmentNumber segment() const { return current_.number; }  // 0 until the first write.
  uint64_t segment_bytes() const { return current_.size; }

 private:
  struct Segment {
    SegmentNumber number = 0;
    uint64_t salt = 0;
    uint64_t size = 0;
    std::unique_ptr<File> file;
  };

  explicit Log(FileSystem& disk) : disk_(&disk) {}
  Result<> replay(SegmentNumber number, bool is_last, const Visitor& visit);
  Result<Segment> fill_spare(const std::string& name, Open mode, std::span<const ByteView> records);
  Result<> mark_end(uint64_t end);
  Result<> settle_doubt();

  FileSystem* disk_;
  SegmentNumber oldest_ = 1;
  Segment current_;
  std::unique_ptr<File> mark_;   // Null until it is known to have its room.
  bool names_in_doubt_ = false;  // A renaming failed, or could not be synced.
};

}  // namespace pledger::store
