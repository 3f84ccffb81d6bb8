#pragma once

#include "validator/supervisor.h"

namespace pledger::validator {

// Opens a wallet's envelope and checks its shape on the caller's thread, so that the thread that
// votes spends nothing on them, and seals the reply.
void serve_call(Context& context, const Supervisor& supervisor, ByteView envelope,
                HttpRespond respond);

}  // namespace pledger::validator
