// The last Stamp on each of a bank's lines, as of the newest seal.
#pragma once

#include <map>

#include "contracts/pool/rules/serial.h"
#include "wallet/store/store.h"

namespace pledger::pool {

class Stamps {
 public:
  explicit Stamps(wallet::Store& store) : store_(store) {}

  Result<> load() {
    return store_.list_as<Stamp>(kTable).map([this](const auto& saved) {
      for (const Stamp& stamp : saved) next_[stamp.borrower] = stamp.number + 1;
    });
  }
  Result<> erase_saved() { return store_.clear({kTable}); }

  void on_taken(const Stamp& stamp) {
    next_[stamp.borrower] = stamp.number + 1;
    store_.put(kTable, encode(stamp.borrower), encode(stamp));
  }
  uint64_t next_number(MemberId borrower) const {
    const auto found = next_.find(borrower);
    return found != next_.end() ? found->second : 0;
  }

 private:
  static constexpr std::string_view kTable = "line_stamps.1";  // By borrower.

  wallet::Store& store_;
  std::map<MemberId, uint64_t> next_;
};

}  // namespace pledger::pool
