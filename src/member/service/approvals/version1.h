// Version 1 kept requests that awaited approval, and rejected ones, in the service's own tables.
#pragma once

#include "wallet/upgrade/version1.h"

namespace pledger::service::version1 {

struct Held {
  uint64_t sequence = 0;  // The order of entry.
  wallet::version1::Request request;
  std::string clerk;
  uint64_t entered_ms = 0;
  bool try_again = false;
  std::string rejected_by;  // Empty while it waits.
};

using HeldOrEntered = std::variant<Held, wallet::version1::RequestState>;
wallet::RequestState upgraded(const HeldOrEntered& old);

}  // namespace pledger::service::version1
