// A row whose tag names the member, as a source hands it over. See Finding.
#pragma once

#include "ledger/seal.h"
#include "notes/registry.h"

namespace pledger::wallet {

struct FoundRow {
  ledger::Position position = 0;
  notes::MemberId sender = 0;
  notes::KeyNumber key_number = 0;
  ledger::ScanRow scan;
  std::optional<ledger::DetailRow> detail;
  // For a step over a cover: the leaf's siblings from level 0, at least up to the cover's node.
  // Those that are not complete at the step's end are ignored, so a path under any later root will
  // do.
  std::vector<ledger::TreeHash> siblings{};
};

}  // namespace pledger::wallet
