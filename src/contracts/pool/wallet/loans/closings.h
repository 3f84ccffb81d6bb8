// The lent loans that may lately have been closed or opened again. Whoever remembers that about
// many loans asks here, and need not read them all afresh.
#pragma once

#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "contracts/pool/rules/place.h"

namespace pledger::pool {

class Closings {
 public:
  void add(const Place& loan) {
    if (recent_.size() == kMostKept) forgotten_ += std::exchange(recent_, {}).size();
    recent_.push_back(loan);
  }
  uint64_t count() const { return forgotten_ + recent_.size(); }
  // Those that were added after so many. Nothing if that was too long ago, and any may have been.
  std::optional<std::span<const Place>> since(uint64_t count_then) const {
    if (count_then < forgotten_) return std::nullopt;
    return std::span(recent_).subspan(count_then - forgotten_);
  }

 private:
  static constexpr size_t kMostKept = 16'384;

  uint64_t forgotten_ = 0;
  std::vector<Place> recent_;
};

}  // namespace pledger::pool
