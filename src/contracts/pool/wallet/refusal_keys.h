// The member's last key of Series::refusal, as of the newest seal. Each transaction that refuses a
// request for a lack takes the next, so two copies cannot each refuse what the other has covered.
#pragma once

#include "contracts/pool/rules/numbered_key.h"
#include "wallet/store/store.h"

namespace pledger::pool {

class RefusalKeys {
 public:
  explicit RefusalKeys(wallet::Store& store) : store_(store) {}

  Result<> load() {
    return store_.get_as<uint64_t>(kTable, {}).map([this](std::optional<uint64_t> saved) {
      next_ = saved.value_or(0);
    });
  }
  Result<> erase_saved() { return store_.clear({kTable}); }

  void on_taken(const NumberedKey& key) {
    if (key.series != Series::refusal || key.number < next_) return;
    next_ = key.number + 1;
    store_.put(kTable, {}, encode(next_));
  }
  uint64_t next_number() const { return next_; }

 private:
  static constexpr std::string_view kTable = "refusal_keys.1";  // One row, with no key.

  wallet::Store& store_;
  uint64_t next_ = 0;
};

}  // namespace pledger::pool
