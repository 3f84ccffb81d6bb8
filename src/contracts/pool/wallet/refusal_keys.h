// The member's last key of Series::refusal in each chain, as of the newest seal. They keep two
// copies from each refusing what the other has covered: see judging::kRefusalChains.
#pragma once

#include <map>

#include "contracts/pool/rules/numbered_key.h"
#include "wallet/store/store.h"

namespace pledger::pool {

class RefusalKeys {
 public:
  explicit RefusalKeys(wallet::Store& store) : store_(store) {}

  Result<> load() {
    return store_.list_as<NumberedKey>(kTable).map([this](const auto& saved) {
      for (const NumberedKey& key : saved) next_[key.line] = key.number + 1;
    });
  }
  Result<> erase_saved() { return store_.clear({kTable}); }

  void on_taken(const NumberedKey& key) {
    if (key.series != Series::refusal || key.number < next_number(key.line)) return;
    next_[key.line] = key.number + 1;
    store_.put(kTable, encode(key.line), encode(key));
  }
  uint64_t next_number(notes::MemberId chain) const {
    const auto found = next_.find(chain);
    return found != next_.end() ? found->second : 0;
  }

 private:
  static constexpr std::string_view kTable = "refusal_keys.1";  // By chain.

  wallet::Store& store_;
  std::map<notes::MemberId, uint64_t> next_;
};

}  // namespace pledger::pool
