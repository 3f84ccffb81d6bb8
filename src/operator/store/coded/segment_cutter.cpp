#include "store/coded/segment_cutter.h"

namespace pledger::store {
namespace {

constexpr size_t kSealsInStep = 512;

}  // namespace

Result<> SegmentCutter::measure(const Archive& archive, ledger::SealNumber head) {
  for (size_t count = 0; count < kSealsInStep && measured() < head && !due(); ++count) {
    const auto bytes = archive.bytes_of(measured() + 1);
    PLEDGER_TRY(bytes);
    Cut& open = cuts_.back();
    open = {open.last + 1, open.bytes + *bytes, open.seals + 1};
    bytes_ += *bytes;
    if (open.bytes >= sizes_.segment_bytes || open.seals == kMaxSegmentSeals) {
      cuts_.push_back({open.last});
    }
  }
  return {};
}

std::optional<ledger::SealNumber> SegmentCutter::due() const {
  if (bytes_ <= sizes_.whole_bytes || cuts_.size() == 1) return std::nullopt;
  if (measured() - cuts_.front().last < sizes_.whole_seals) return std::nullopt;
  return cuts_.front().last;
}

void SegmentCutter::advance_to(ledger::SealNumber coded_through) {
  if (std::exchange(coded_through_, coded_through) == coded_through) return;
  if (cuts_.size() == 1 || cuts_.front().last != coded_through) {
    *this = SegmentCutter(sizes_, coded_through);
    return;
  }
  bytes_ -= cuts_.front().bytes;
  cuts_.pop_front();
}

}  // namespace pledger::store
