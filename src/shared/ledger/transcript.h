// Kachina's public transcript: queries on a contract's public fields, each with the answer that
// the proof relies on. They replay on current state, all or nothing.
#pragma once

#include <variant>

#include "crypto/group.h"
#include "ledger/types.h"

namespace pledger::ledger {

// A field holds one value, which is empty until it is set, and a set of items.
using FieldName = std::string;

struct Equals {
  FieldName field;
  Bytes value;
  bool operator==(const Equals&) const = default;
};

struct Assign {
  FieldName field;
  Bytes value;
  bool operator==(const Assign&) const = default;
};

// Adds to an encoded uint64_t, where empty is 0, if the result is at most `limit`.
struct BoundedAdd {
  FieldName field;
  uint64_t amount = 0;
  uint64_t limit = 0;
  bool operator==(const BoundedAdd&) const = default;
};

// Adds to an encoded CiphertextBytes, where empty is zero.
struct AddToSum {
  FieldName field;
  crypto::CiphertextBytes addend;
  bool operator==(const AddToSum&) const = default;
};

// The only query that may look at another contract, named by `of`.
struct Contains {
  FieldName field;
  Bytes item;
  bool expected = true;
  std::optional<ContractId> of;
  bool operator==(const Contains&) const = default;
};

// Puts an item in the set, with `value` beside it for readers of the feed.
struct Insert {
  FieldName field;
  Bytes item;
  Bytes value;
  bool operator==(const Insert&) const = default;
};

// Empties both the value and the set.
struct Clear {
  FieldName field;
  bool operator==(const Clear&) const = default;
};

using Query = std::variant<Equals, Assign, BoundedAdd, AddToSum, Contains, Insert, Clear>;
using Transcript = std::vector<Query>;

}  // namespace pledger::ledger
