// What became of the latest proposals. The ledger forgets a post once its slot is used again, so
// each wallet notes this as it reads the seals.
#pragma once

#include "consortium/agenda.h"
#include "wallet/sync/follower.h"

namespace pledger::consortium {

enum class Fate : uint8_t {
  open,
  enacted,
  voided,  // Another act changed the same thing first.
  expired,
  lapsed,  // The bank that posted it may no longer post.
};
constexpr Fate last_value(Fate) { return Fate::lapsed; }
std::string_view to_string(Fate fate);

// Used from the wallet's loop.
class Fates final : public wallet::Listener {
 public:
  static constexpr size_t kMostKept = 50;  // Beside those that are open.

  struct Entry {
    Proposal proposal;
    Fate fate{};
    uint64_t unix_time_ms = 0;  // When it met that fate.
  };

  // Call it in the task that opens the wallet. Both must outlive the following. A host has no
  // follower.
  Result<> attach(wallet::Store& store, const wallet::Follower* follower);

  // Those that are not open at `now_ms`, the latest first. It has every act, and of the other
  // proposals those that were posted. Only a bank keeps those that admit many members.
  std::vector<Entry> closed(uint64_t now_ms) const;

  bool made(const ledger::ScanRow&) const override { return false; }
  void on_seal(const wallet::SealView& seal, std::span<const wallet::Finding> findings) override;
  void on_earlier_seal(const wallet::SealView& seal) override { on_seal(seal, {}); }
  void add_to(wallet::Departure& departure) const override;

 private:
  void put(const Entry& entry);
  void forget_oldest();

  wallet::Store* store_ = nullptr;
  const wallet::Follower* follower_ = nullptr;
  std::map<ProposalHash, Entry> entries_;
};

}  // namespace pledger::consortium
