// Finds the requests whose references are like a given one, as notes::Forms has it.
//
// An index of references would cost scattered writes for each request. This keeps their patterns
// instead, such as "INV-0###", of which a member has few. Filling them with the given reference's
// digits gives the only like references that the store can have, and the caller looks those up.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "wallet/requests/request.h"
#include "wallet/store/store.h"

namespace pledger::wallet {

// It keeps the patterns that it has read in memory, so use only one at a time for a store.
class Spellings {
 public:
  explicit Spellings(Store& store) : store_(store) {}

  // Call it for each request that enters the store.
  void remember(Operation operation, const std::string& ref);

  // The references with a guard or an odd dash that may be in the store, and have this plain form.
  Result<std::vector<std::string>> guarded_forms_of(Operation operation,
                                                    const std::string& plain) const;

  // The first reference in use from this one on, in byte order. It may pass over those of another
  // length.
  using Seek = absl::FunctionRef<Result<std::optional<std::string>>(const std::string&)>;
  // The other references that may be in the store, and are like this one. Where the given one is
  // only a part of them, as 417 is of 12-417, it seeks the rest in each of the places.
  Result<std::vector<std::string>> like(Operation operation, const std::string& ref,
                                        std::span<const Seek> places = {}) const;

 private:
  using Patterns = std::vector<std::string>;

  Result<const Patterns*> patterns_in(const Bytes& family) const;
  // The other references that have its letters and digits, in each pattern of the family.
  Result<std::vector<std::string>> refs_in(const Bytes& family, const std::string& ref) const;
  // Returns whether the family lacked it.
  bool add(Bytes family, const std::string& pattern, size_t most = SIZE_MAX);

  Store& store_;
  mutable absl::flat_hash_map<Bytes, Patterns> patterns_by_family_;
};

}  // namespace pledger::wallet
