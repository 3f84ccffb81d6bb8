#include "store/coded/catalogue.h"

#include "store/names.h"

namespace pledger::store {
namespace {

constexpr uint8_t kSegmentVersion = 1;

}  // namespace

Result<> save_segment(FileSystem& disk, const Segment& segment) {
  return save_checked(disk, numbered_name(kSegmentPrefix, segment.plan.index), kSegmentVersion,
                      segment);
}

Result<Segment> load_segment(FileSystem& disk, SegmentIndex index) {
  const std::string name = numbered_name(kSegmentPrefix, index);
  auto segment = load_checked<Segment>(disk, name, kSegmentVersion);
  if (segment && segment->plan.index != index) return damaged(name);
  return segment;
}

Result<Segment> find_segment(FileSystem& disk, uint64_t count, ledger::SealNumber number) {
  for (SegmentIndex low = 0, high = count; low < high;) {
    const SegmentIndex middle = low + (high - low) / 2;
    auto segment = load_segment(disk, middle);
    PLEDGER_TRY(segment);
    if (number < segment->plan.first) {
      high = middle;
    } else if (number > segment->plan.last) {
      low = middle + 1;
    } else {
      return segment;
    }
  }
  return fail(kNotFound, "no segment has seal " + std::to_string(number));
}

}  // namespace pledger::store
