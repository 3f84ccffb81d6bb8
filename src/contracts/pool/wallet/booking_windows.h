// Each line's window of keys, as of the newest seal.
//
// A run of the wallet *holds the pen* of a line while the last booking there is its own. Only then
// may a booking take a single chain. Any other takes the next key of every chain. So it fails if
// its wallet has missed a booking, and once it commits, so do all that others have on their way.
// A single key's value gives the order in which its run has split its paybacks.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "contracts/pool/rules/reader.h"
#include "wallet/store/store.h"

namespace pledger::pool {

class BookingWindows {
 public:
  explicit BookingWindows(wallet::Store& store) : store_(store) {}

  Result<> load();
  Result<> erase_saved() { return store_.clear({kTable, kOvertakenTable}); }

  // For each of the member's own transactions.
  void on_read(const Effects& effects, ledger::Position position, bool is_by_this_run);

  uint64_t next_turn(MemberId borrower, uint64_t chain) const {
    const auto found = windows_.find(borrower);
    return found != windows_.end() ? found->second.next_turns.at(chain) : 0;
  }
  bool holds_the_pen(MemberId borrower) const { return pens_.contains(borrower); }
  // Details::overtaken_by for the reversal of a payback at this position.
  uint64_t overtaken_by(ledger::Position position) const;

 private:
  static constexpr std::string_view kTable = "booking_windows.3";              // By borrower.
  static constexpr std::string_view kOvertakenTable = "overtaken_paybacks.1";  // By position.

  struct Paybacks {
    uint64_t order = 0;  // The value of their transaction's key.
    ledger::Position position = 0;
  };
  struct Window {
    MemberId borrower = 0;
    std::array<uint64_t, kWindowChains> next_turns{};
    std::vector<Paybacks> newest{};  // Since the whole window was last taken.
  };

  void note_paybacks(Window& window, const Paybacks& read);

  wallet::Store& store_;
  absl::flat_hash_map<MemberId, Window> windows_;
  absl::flat_hash_set<MemberId> pens_;  // They are never saved, since a store may be put back.
};

}  // namespace pledger::pool
