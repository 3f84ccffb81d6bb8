// Whether another copy of the wallet is at work, as far as the ledger shows.
#pragma once

#include "wallet/contract.h"

namespace pledger::pool {

class OtherCopies {
 public:
  explicit OtherCopies(wallet::Host& host) : host_(host) {}

  Result<> load() {
    return host_.store().get_as<uint64_t>(kTable, {}).map([this](auto saved) { last_ms_ = saved; });
  }

  // What came before a restore may be this wallet's own forgotten past.
  void on_transaction(uint64_t sealed_ms) {
    if (sealed_ms <= host_.restored_ms() || last_ms_ >= sealed_ms) return;
    last_ms_ = sealed_ms;
    host_.store().put(kTable, {}, encode(sealed_ms));
  }

  bool are_at_work(uint64_t now_ms) const { return last_ms_ && now_ms < *last_ms_ + kMemoryMs; }

 private:
  static constexpr std::string_view kTable = "other_copy_seen.1";  // One row, with no key.
  static constexpr uint64_t kMemoryMs = 35 * 86'400'000ULL;  // One may work only at month ends.

  wallet::Host& host_;
  std::optional<uint64_t> last_ms_;
};

}  // namespace pledger::pool
