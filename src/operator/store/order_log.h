// The consensus log on disk, for validators and for the members of a wallet group.
#pragma once

#include <map>

#include "base/codec.h"
#include "ledger/types.h"
#include "order/types.h"
#include "store/log.h"

namespace pledger::store {

// One change to the consensus log, with the bodies that its entries name, if the host has such.
// The two become durable together, so no entry is ever on a disk without its bodies.
struct LogChange {
  order::Write write;
  std::function<void(Bytes&)> append_bodies = {};  // Encodes their list, on the writing thread.
  size_t bodies_bytes = 0;
};

// Reads what `append_bodies` wrote. It returns false if the bytes are malformed.
using ReadBodies = std::function<bool(Decoder&)>;

// The consensus core's state on disk. Blocking, and for one thread at a time.
class OrderLog {
 public:
  // A log that is damaged or lacks a segment is set aside, once the disk is marked blank.
  static Result<OrderLog> open(FileSystem& disk, const ledger::LedgerId& ledger,
                               uint64_t segment_bytes, order::Saved& saved,
                               const ReadBodies& read_bodies = {});

  // Durable on return. After a failure it can be called again with the same changes, and more.
  Result<> write(std::span<const LogChange> changes);
  Result<> check_end() const { return log_.check_end(); }

 private:
  class Reader;

  // What the log's own state needs, wherever the segments before it have gone.
  struct Summary {
    order::HardState hard_state;
    order::Point base;
    order::Roll roll;
    std::map<SegmentNumber, order::Index> last_entries;  // The highest in each segment.
    order::Index end = 0;  // Just after the last entry, as of the last write.

    void add(SegmentNumber segment, const order::Write& write);
    bool is_changed_by(const order::Write& write) const;
  };

  OrderLog(FileSystem& disk, const ledger::LedgerId& ledger, uint64_t segment_bytes, Log log,
           Summary summary, bool marked_blank);
  Result<> append(std::span<const LogChange> changes);
  Result<> drop_old_segments();

  FileSystem* disk_;
  ledger::LedgerId ledger_;
  uint64_t segment_bytes_;
  Log log_;
  Summary summary_;
  bool marked_blank_;
};

}  // namespace pledger::store
