// A relay's word on how much farther from it each validator is than the nearest.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "base/loop.h"

namespace pledger::protocol {

// On a relay's replies to calls and to `/readyz`, unless all validators are equally near. It has a
// character for each id: a digit in base 36, which counts whole steps of kAsNear in the round trip,
// or `-` for one that is no member, has never answered, or is near and should get no calls just
// now. All members get the same word.
inline constexpr const char* kDetoursHeader = "Pledger-Detours";

// Less than the round trip to another site, and more than a busy moment adds to one.
inline constexpr Duration kAsNear = std::chrono::milliseconds(25);

// `round_trips` is by id. The result is empty if all that are known are equally near.
std::string write_detours(std::span<const std::optional<Duration>> round_trips);

class Detours {
 public:
  Detours() = default;  // All are equally near.
  explicit Detours(std::string word);

  const std::string& word() const { return word_; }
  void leave_out(uint32_t validator);  // Unless all are equally near.
  // A validator that the word leaves out is farther than any other.
  Duration of(uint32_t validator) const;
  // Every answer needs a majority, so none takes much less than this.
  Duration to_majority() const { return to_majority_; }

 private:
  std::string word_;
  Duration to_majority_{};
};

}  // namespace pledger::protocol
