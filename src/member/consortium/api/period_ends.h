#pragma once

#include "consortium/total.h"
#include "wallet/sync/follower.h"

namespace pledger::wallet {

// Notes the encrypted total at each seal that governance names. They follow from the ledger alone,
// so a restored wallet has the same. Used from the wallet's loop.
class PeriodEnds final : public Listener {
 public:
  // Call it in the task that opens the wallet. `store` must outlive the following.
  Result<> attach(Store& store);

  const std::vector<consortium::PeriodEnd>& all() const { return ends_; }  // Oldest first.
  // Fails with `not_found` for a seal that governance did not name.
  Result<consortium::PeriodEnd> find(ledger::SealNumber seal) const;

  bool made(const ledger::ScanRow&) const override { return false; }
  void on_seal(const SealView& seal, std::span<const Finding> findings) override;
  void on_earlier_seal(const SealView& seal) override { on_seal(seal, {}); }
  void add_to(Departure& departure) const override;

 private:
  Store* store_ = nullptr;
  std::vector<consortium::PeriodEnd> ends_;
  // It named an end in seals that this store skipped under release 0.3. No later seal is that end.
  std::optional<uint64_t> missed_act_;
};

}  // namespace pledger::wallet
