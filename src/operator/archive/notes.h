// What an archive notes beside the ledger's state, so that it can tell when its storage has lost
// the newest objects. None of it is needed to read the storage.
#pragma once

#include "archive/config.h"
#include "archive/contents.h"

namespace pledger::archive {

struct Notes {
  ledger::SealNumber archived = 0;  // The newest seal that it has written.
  ledger::Epoch epoch = 0;          // The newest that it knew of then.
  ledger::SealNumber checked = 0;   // How far the present reading back has come.
};

Notes load_notes(const Config& config);  // Zeros if there are none.
Result<> save_notes(const Config& config, const Notes& notes);
Result<> save_set(const Config& config, const ledger::ValidatorSet& set);

// Opens the storage, with the newest seal and set of validators that are noted. It changes nothing.
Result<std::shared_ptr<Contents>> open_contents(const Config& config,
                                                const ledger::Charter& charter);

}  // namespace pledger::archive
