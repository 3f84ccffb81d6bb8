// What the wallet's store keeps of how the party's files are to be read.
#pragma once

#include "sheets/profile.h"
#include "wallet/store/store.h"

namespace pledger::service {

class ImportProfiles {
 public:
  explicit ImportProfiles(wallet::Store& store) : store_(store) {}

  // The most recently used first.
  Result<std::vector<sheets::Profile>> all() const;
  // It replaces the one with the same headings and operation, or else with any operation. The one
  // that has gone unused longest is forgotten if there are too many.
  Result<> remember(sheets::Profile profile, bool replaces_all);

  // Whether each file must come with its count and total.
  Result<bool> requires_figures() const;
  void set_requires_figures(bool are_required);

 private:
  wallet::Store& store_;
};

}  // namespace pledger::service
