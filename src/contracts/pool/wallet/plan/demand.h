// How fast requests have been coming, and so how many pieces each side should be in.
#pragma once

#include "base/loop.h"
#include "contracts/pool/wallet/plan/job.h"

namespace pledger::wallet::plan {

inline constexpr size_t kIdlePieces = 64;

class Demand {
 public:
  // Lets the past fade. Call it before the rest.
  void advance(Instant now);
  void record(const Want& want);

  double per_second(Side side) const;
  bool is_quiet(Side side) const;
  // About how many single requests came in the last three seconds.
  double lately() const { return lately_[Side::room] + lately_[Side::paired]; }
  // Whether hundreds of single requests have come lately.
  bool is_streaming() const;
  // The geometric mean of recent amounts, in cents, or 0.
  double usual_amount(Side side) const;
  double mean_amount(Side side) const;
  // Whether several requests are coming so fast that they will soon need all of `value`.
  bool will_drain(Side side, Amount value) const;
  size_t pieces_wanted(Side side, const Policy& policy) const;
  // How many to leave when merging: more than that while requests go on, and soon fewer after.
  size_t pieces_kept(Side side) const;

 private:
  // Counts that fade: one remembers seconds, and one notices a sudden start.
  BySide<double> lately_;
  BySide<double> just_now_;
  // Of the last twenty or so amounts, however old.
  BySide<double> samples_;
  BySide<double> mean_;
  BySide<double> mean_log_;
  BySide<Instant> newest_;
  Instant now_;
};

}  // namespace pledger::wallet::plan
