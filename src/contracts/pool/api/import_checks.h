// What only a wallet can find wrong with a file's rows, since it takes the party's own requests.
#pragma once

#include "contracts/pool/api/plugin.h"

namespace pledger::service {

// Gives the bad rows in order. An error from `done` becomes the reply.
void check_against_wallet(Context& context, const Call::Ptr& call, const sheets::Sheet& sheet,
                          absl::AnyInvocable<Result<>(std::vector<sheets::BadRow>)> done);

}  // namespace pledger::service
