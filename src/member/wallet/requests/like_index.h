// Finds the requests whose references are like a given one's, as notes::Forms has it.
//
// Every request has a row for its reference's outline, and one for each of its remains. A row's key
// is the operation, that form, the request's group and the reference. So a search reads one range
// for each form of the reference, whatever the history, and meets only requests of its own group.
// Keys are not hashed, so that the references of a series share pages. No row is ever erased, and
// the caller looks up what a reference stands for today.
#pragma once

#include "wallet/requests/catalogue.h"
#include "wallet/store/store.h"

namespace pledger::wallet {

// Use only one at a time for a store.
class LikeIndex {
 public:
  static constexpr size_t kMostHits = 256;

  LikeIndex(Store& store, const Catalogue& catalogue) : store_(store), catalogue_(catalogue) {}

  // Call it for each request that enters the store, and again if its content changes.
  void add(const Request& request);

  // The other references that are like this request's, and have been used in one of its groups.
  // Rather than leave any out, it fails with `lookalike` if a form has over kMostHits.
  Result<std::vector<std::string>> refs_like(const Request& request) const;

  // The references with a guard or an odd dash that have this plain form.
  Result<std::vector<std::string>> guarded_forms_of(Operation operation,
                                                    const std::string& plain) const;

 private:
  Store& store_;
  const Catalogue& catalogue_;
  mutable std::optional<bool> has_guarded_;  // Few stores have any, and the rest save a read.
};

// A clerk's word that a request is one of its own, whatever looks like it. It covers that content.
void note_as_different(Store& store, const Request& request);
Result<bool> is_stated_different(const Store& store, const Request& request);

// Stands for who withdrew a request once another copy of the wallet had got a lookalike through. No
// clerk can have this name.
inline constexpr const char* kAsLookalike = "(lookalike)";

}  // namespace pledger::wallet
