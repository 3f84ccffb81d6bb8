#include "group/server/unconfirmed_bytes.h"

#include <algorithm>

namespace pledger::group {
namespace {

constexpr Duration kLongestQueue = std::chrono::milliseconds(250);
constexpr size_t kLeastWindowBytes = 256 << 10;
constexpr size_t kMostCellsMarked = 1 << 14;  // A dead peer confirms none.

}  // namespace

void UnconfirmedBytes::on_sent(uint64_t cell, size_t bytes, Instant now) {
  sent_.push_back({cell, sent_bytes_ += bytes, now});
  if (sent_.size() > kMostCellsMarked) sent_.pop_front();
}

void UnconfirmedBytes::on_confirmed(uint64_t through_cell, Instant now) {
  if (sent_.empty() || sent_.front().cell > through_cell) return;
  if (now >= minute_ends_at_) {
    earlier_round_trip_ = std::exchange(round_trip_, Duration::max());
    minute_ends_at_ = now + std::chrono::minutes(1);
  }
  confirmed_.push_back({through_cell, confirmed_bytes_, now});
  for (; !sent_.empty() && sent_.front().cell <= through_cell; sent_.pop_front()) {
    confirmed_bytes_ = sent_.front().bytes_through;
    round_trip_ = std::min(round_trip_, now - sent_.front().at);
  }
  const Duration span = std::min(round_trip_, earlier_round_trip_) + kLongestQueue;
  while (confirmed_.front().at < now - span) confirmed_.pop_front();
}

size_t UnconfirmedBytes::window() const {
  const size_t lately =
      confirmed_.empty() ? 0 : confirmed_bytes_ - confirmed_.front().bytes_through;
  return std::max(kLeastWindowBytes, lately);
}

}  // namespace pledger::group
