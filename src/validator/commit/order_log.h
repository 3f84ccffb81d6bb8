#pragma once

#include <map>

#include "store/log.h"
#include "validator/messages.h"

namespace pledger::validator {

struct LoggedBody {
  BodyId id;
  SharedBody body;
};

// One change to the consensus log, with the bodies that its entries name. The two become durable
// together, so no entry is ever on a disk without its bodies.
struct LogChange {
  std::vector<LoggedBody> bodies;
  order::Write write;
};

struct LogContents {
  order::Saved saved;
  std::map<BodyId, SharedBody> bodies;  // At least those that the entries name.
};

// The consensus core's state on disk. Blocking, and for one thread at a time.
class OrderLog {
 public:
  // A damaged log is erased, once the disk is marked blank.
  static Result<OrderLog> open(store::FileSystem& disk, const ledger::LedgerId& ledger,
                               uint64_t segment_bytes, LogContents& contents);

  // Durable on return. After a failure it can be called again with the same changes, and more.
  Result<> write(std::span<const LogChange> changes);

 private:
  class Reader;

  // What the log's own state needs, wherever the segments before it have gone.
  struct Summary {
    order::HardState hard_state;
    order::Point base;
    std::optional<order::Membership> base_membership;
    std::map<store::SegmentNumber, order::Index> last_entries;  // The highest in each segment.

    void add(store::SegmentNumber segment, const order::Write& write);
  };

  OrderLog(store::FileSystem& disk, const ledger::LedgerId& ledger, uint64_t segment_bytes,
           store::Log log, Summary summary, bool marked_blank);
  Result<> append(std::span<const LogChange> changes);
  Result<> drop_old_segments();

  store::FileSystem* disk_;
  ledger::LedgerId ledger_;
  uint64_t segment_bytes_;
  store::Log log_;
  Summary summary_;
  bool marked_blank_;
};

}  // namespace pledger::validator
