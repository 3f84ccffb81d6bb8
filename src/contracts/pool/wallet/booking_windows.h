// Each line's window of keys, as of the newest seal.
//
// A run of the wallet *holds the pen* of a line while the last booking there is its own. Only then
// may a booking take a single chain. Any other takes the next key of every chain. So it fails if
// its wallet has missed a booking, and once it commits, so do all that others have on their way.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "contracts/pool/rules/serial.h"
#include "wallet/store/store.h"

namespace pledger::pool {

class BookingWindows {
 public:
  explicit BookingWindows(wallet::Store& store) : store_(store) {}

  Result<> load() {
    return store_.list_as<WindowKey>(kTable).map([this](const auto& saved) {
      for (const auto& [borrower, chain, turn] : saved) next_[{borrower, chain}] = turn + 1;
    });
  }
  Result<> erase_saved() { return store_.clear({kTable}); }

  void on_taken(const NumberedKey& taken, bool is_by_this_run) {
    if (taken.series != Series::window) return;
    const WindowKey key = window_key_of(taken);
    is_by_this_run ? void(pens_.insert(key.borrower)) : void(pens_.erase(key.borrower));
    if (key.turn < next_turn(key.borrower, key.chain)) return;
    next_[{key.borrower, key.chain}] = key.turn + 1;
    store_.put(kTable, encode(key.borrower, key.chain), encode(key));
  }
  uint64_t next_turn(MemberId borrower, uint64_t chain) const {
    const auto found = next_.find({borrower, chain});
    return found != next_.end() ? found->second : 0;
  }
  bool holds_the_pen(MemberId borrower) const { return pens_.contains(borrower); }

 private:
  static constexpr std::string_view kTable = "booking_windows.1";  // By borrower and chain.

  wallet::Store& store_;
  absl::flat_hash_map<std::pair<MemberId, uint64_t>, uint64_t> next_;
  absl::flat_hash_set<MemberId> pens_;  // They are never saved, since a store may be put back.
};

}  // namespace pledger::pool
