// What governance has done so far. It is public, so a host keeps one for all its wallets.
#pragma once

#include "consortium/api/fates.h"
#include "consortium/api/period_ends.h"

namespace pledger::consortium {

struct Chronicle {
  Result<> attach(wallet::Store& store, const wallet::Follower* follower = nullptr) {
    return fates.attach(store, follower).and_then([&] { return period_ends.attach(store); });
  }
  // False if neither needs to see this seal. `before` is null for the genesis.
  static bool heeds(const wallet::SealView* before, const wallet::SealView& seal);

  wallet::PeriodEnds period_ends;
  Fates fates;
};

}  // namespace pledger::consortium
