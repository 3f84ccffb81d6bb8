// The source that reads every scan file, and the detail files of spans that do not depend on what
// the member owns.
#pragma once

#include "wallet/sync/source.h"

namespace pledger::wallet {

std::unique_ptr<SealSource> scan_source(const SourceParts& parts);

}  // namespace pledger::wallet
