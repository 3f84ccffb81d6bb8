// The notes that are kept for requests which cannot go yet.
#pragma once

#include "contracts/pool/wallet/plan/shape.h"

namespace pledger::pool::plan {

// The largest notes, free or on their way, that would cover some requests. Those all take room, or
// all take debt and cash, and the notes are counted together for every part that they need.
class Claim {
 public:
  explicit Claim(const Supply& supply) : free_(supply.free), coming_(supply.coming) {}

  void add(const Sums& need);
  // Those that are free. Later requests leave them alone.
  const Pieces& notes() const { return notes_; }
  // Notes to merge now, if no transaction could spend the whole claim.
  std::optional<Pieces> merge() const;

 private:
  bool take_largest(const Sums& lack);

  const Stock& free_;
  std::vector<Balances> coming_;  // And not claimed.
  Pieces notes_;
  size_t awaited_ = 0;  // Claimed, and on their way.
  bool is_first_ = true;
  // How many of `notes_` the first request can spend as they are, once the rest have come. Merges
  // for later ones would keep some of them in flight for ever.
  size_t kept_whole_ = 0;
  Sums lack_;  // Below zero where the claimed notes hold more than is needed.
};

}  // namespace pledger::pool::plan
