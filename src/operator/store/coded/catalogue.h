// The descriptions of the segments, one small file each. None is kept in memory. A description is
// only as good as its place in the hash chain that ends in the ledger's CodedHistory.
#pragma once

#include "store/coded/segment.h"

namespace pledger::store {

// Durable and atomic.
Result<> save_segment(FileSystem& disk, const Segment& segment);
Result<Segment> load_segment(FileSystem& disk, SegmentIndex index);

// Searches segments 0 to `count` - 1 for the one that has this seal. kNotFound if none has.
Result<Segment> find_segment(FileSystem& disk, uint64_t count, ledger::SealNumber number);

}  // namespace pledger::store
