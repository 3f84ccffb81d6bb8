// Validators commit any script that a majority of the governors signed. What an act may do is for
// the ledger's readers to hold it to, and this is how a wallet or an audit is told the rules.
#pragma once

#include <functional>

#include "ledger/seal.h"

namespace pledger::ledger {

// Takes the public fields at two seals, with the acts of format 2 that came between. The earlier
// seal is the genesis or a later one. An error means that the reader must not go on.
using ActCheck = std::function<Result<>(const LedgerId& ledger, const Fields& before,
                                        const Fields& after, std::span<const ActNotice> acts)>;

}  // namespace pledger::ledger
