#pragma once

#include "wallet/sync/follower.h"

namespace pledger::bench {

// How far one wallet falls behind the ledger. It takes the validators' clocks for right.
class LagMeter final : public wallet::Listener {
 public:
  explicit LagMeter(Loop& loop) : loop_(loop) {}

  // Seals that closed before this call do not count.
  void start() { from_ms_ = loop_.unix_time_ms(); }
  uint32_t worst_ms() const { return worst_ms_; }

  bool made(const ledger::ScanRow&) const override { return false; }
  void on_seal(const wallet::SealView& seal, std::span<const wallet::Finding>) override {
    const uint64_t closed_ms = seal.header.unix_time_ms;
    if (closed_ms < from_ms_) return;
    worst_ms_ =
        std::max<int64_t>(worst_ms_, static_cast<int64_t>(loop_.unix_time_ms() - closed_ms));
  }

 private:
  Loop& loop_;
  uint64_t from_ms_ = UINT64_MAX;
  uint32_t worst_ms_ = 0;
};

}  // namespace pledger::bench
