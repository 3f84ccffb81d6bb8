#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "ledger/seal.h"

namespace pledger::ledger {

// The last kWindowSeals roots, and the aborts of transactions that name them.
class Window {
 public:
  Window() = default;
  Window(SealNumber newest, std::span<const Root> roots, std::span<const Abort> aborts);

  bool holds(const Anchor& anchor) const;
  bool has_left(SealNumber seal) const {
    return seal + roots_.size() <= newest_ && seal <= newest_;
  }
  const Receipt* abort_of(const RecordId& id) const;
  void add(const Abort& entry);

  // Moves on by one seal, which carries `aborts`.
  void advance(const Root& root, std::span<const Abort> aborts);

  // Leaves only the newest root valid.
  void drop_older_roots();

  std::vector<Root> roots() const { return {roots_.begin(), roots_.end()}; }
  const std::vector<Abort>& sealed_aborts() const { return sealed_; }

 private:
  void drop_expired();

  SealNumber newest_ = 0;
  std::deque<Root> roots_;
  std::vector<Abort> sealed_;
  absl::flat_hash_map<RecordId, Receipt> receipts_;  // Sealed and unsealed.
};

}  // namespace pledger::ledger
