#pragma once

#include <functional>
#include <map>

#include "wallet/store/key_filter.h"
#include "wallet/store/storage.h"

namespace pledger::wallet {

// A KeyFilter for each table that has been asked about, since every new request looks for a ref
// that is not there. One thread at a time may `update`, while any asks `lacks`.
class TableFilters {
 public:
  // Gives a table's keys in order from `first`, and stops at `most`.
  using ReadKeys = std::function<Result<std::vector<Bytes>>(std::string_view table, ByteView first,
                                                            size_t most)>;

  bool lacks(std::string_view table, ByteView key);
  // Call it after each write. It also reads a little more into each filter that is not filled.
  void update(const Batch& written, const ReadKeys& read_keys);

 private:
  KeyFilter& filter_of(std::string_view table);
  std::vector<std::pair<std::string_view, KeyFilter*>> all();

  std::mutex mutex_;  // Guards the map alone. No filter ever leaves it.
  std::map<std::string, KeyFilter> filters_;
};

}  // namespace pledger::wallet
