// Finds the requests whose references differ from a given one only in spacing or punctuation.
//
// An index of references would cost a scattered write for each request. This keeps their patterns
// instead, such as "INV-0000", of which a member has few. Filling them with the given reference's
// digits gives the only spellings that the store can have, and the caller looks those up.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "wallet/requests/request.h"
#include "wallet/store/store.h"

namespace pledger::wallet {

// It keeps the patterns that it has read in memory, so use only one at a time for a store.
class Spellings {
 public:
  explicit Spellings(Store& store) : store_(store) {}

  // Call it for each request that enters the store.
  void remember(Operation operation, const std::string& ref);

  // The other references that may be in the store, and are like this one.
  Result<std::vector<std::string>> like(Operation operation, const std::string& ref) const;

 private:
  using Patterns = std::vector<std::string>;

  Result<const Patterns*> patterns_in(const Bytes& family) const;

  Store& store_;
  mutable absl::flat_hash_map<Bytes, Patterns> patterns_by_family_;
};

}  // namespace pledger::wallet
