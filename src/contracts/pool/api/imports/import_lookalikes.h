// Comparing a file's rows with all that the party has asked for. It keeps no index of its own, so
// it holds for what an earlier release entered, and after a restore from the seed.
#pragma once

#include "contracts/pool/api/plugin.h"
#include "contracts/pool/files/lookalikes.h"

namespace pledger::service {

// Runs `done` once `rows` has seen every request. An error becomes the reply.
void compare_with_requests(Context& context, const Call::Ptr& call,
                           std::shared_ptr<sheets::Lookalikes> rows, Context::Slice done);

}  // namespace pledger::service
