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
};

}  // namespace pledger::wallet
