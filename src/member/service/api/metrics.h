// What a wallet's /metrics shows. Nothing here may hold an amount, a reference or a name.
#pragma once

#include "net/process_metrics.h"
#include "service/api/context.h"

namespace pledger::service {

// Those of the wallet itself, which in a group are the leader's.
std::string metrics_text(Context& context);

// Adds this process's own metrics, and then `more`, to an answer to /metrics.
std::unique_ptr<Channel> with_process_metrics(std::unique_ptr<Channel> channel,
                                              const net::Expiries& certificates,
                                              const std::string& more = "");

}  // namespace pledger::service
