// What only a wallet can find wrong with a file's rows, since it takes the party's own requests.
#pragma once

#include "contracts/pool/api/plugin.h"

namespace pledger::service {

// Gives the bad rows in order. The sheet need not outlive the call.
void check_against_wallet(Context& context, const sheets::Sheet& sheet,
                          Callback<Result<std::vector<sheets::BadRow>>> done);

}  // namespace pledger::service
