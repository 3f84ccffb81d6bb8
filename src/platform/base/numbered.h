// A number that names one kind of thing, so that passing it for another does not compile.
#pragma once

#include <compare>
#include <cstdint>
#include <utility>

namespace pledger {

// It is encoded as its value.
template <class Tag>
struct Numbered {
  uint64_t value = 0;

  auto operator<=>(const Numbered&) const = default;
  Numbered next() const { return {value + 1}; }
  // For a counter: returns its value, and moves it on.
  Numbered take() { return std::exchange(*this, next()); }

  template <class Hash>
  friend Hash AbslHashValue(Hash hash, Numbered number) {  // NOLINT(readability-identifier-naming)
    return Hash::combine(std::move(hash), number.value);
  }
};

}  // namespace pledger
