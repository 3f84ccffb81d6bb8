#pragma once

#include "chain/source.h"

namespace pledger::chain {

// The whole seals of a validator's disk as it is now. It changes nothing, so the validator may be
// running. The disk must outlive it. `newest` is a certificate that the disk may not have saved
// yet.
Result<std::shared_ptr<Source>> open_disk(std::string name, store::FileSystem& disk,
                                          const std::optional<ledger::Certificate>& newest = {});

}  // namespace pledger::chain
