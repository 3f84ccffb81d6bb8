#pragma once

#include "wallet/requests/request.h"

namespace pledger::wallet {

// As kOvertaken, on a ledger whose format can only say `withdrawn`. Every copy must give one
// request the same reason, so this store gives that too, and adds what it knows.
inline constexpr const char* kOvertakenUnrecorded = "(overtaken, unrecorded)";

// Stands for who withdrew a request that would have undone a payment whose money may have left.
inline constexpr const char* kMayHaveBeenWired = "(wire order)";

inline bool means_overtaken(std::string_view declined_by) {
  return declined_by == kOvertaken || declined_by == kOvertakenUnrecorded;
}

}  // namespace pledger::wallet
