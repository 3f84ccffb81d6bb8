// The words that a file may have for an operation.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "sheets/options.h"

namespace pledger::sheets {

// What one row asks for.
struct Verb {
  pool::Operation operation{};
  bool draws_first = false;  // A draw-and-pay: a draw, and then the payment of what it drew.
  bool operator==(const Verb&) const = default;
};

class Words {
 public:
  explicit Words(const Mapping& mapping);

  std::optional<Verb> find(std::string_view cell) const;

 private:
  absl::flat_hash_map<std::string, Verb> verbs_;  // By folded word, beside the pool's own names.
};

}  // namespace pledger::sheets
