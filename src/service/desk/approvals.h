#pragma once

#include "notes/amount.h"
#include "wallet/store/store.h"

namespace pledger::service {

// The amount above which a second clerk must approve.
class Approvals {
 public:
  explicit Approvals(wallet::Store& store) : store_(store) {}
  Result<> load();

  const std::optional<notes::Amount>& threshold() const { return threshold_; }
  // Requests that already wait go on waiting.
  void set_threshold(std::optional<notes::Amount> threshold);

  // Removes it from the storage of a wallet that is not running.
  static Result<> remove_threshold(wallet::Storage& storage);

 private:
  wallet::Store& store_;
  std::optional<notes::Amount> threshold_;
};

inline bool needs_approval(notes::Amount amount, const std::optional<notes::Amount>& threshold) {
  return threshold && amount > *threshold;
}

}  // namespace pledger::service
