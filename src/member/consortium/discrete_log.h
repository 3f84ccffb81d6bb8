#pragma once

#include <stop_token>

#include "crypto/group.h"
#include "notes/amount.h"

namespace pledger::consortium {

// The search needs about the square root of the amount in time and memory: 128 MiB at this limit,
// which is 2.8 trillion.
inline constexpr notes::Amount kMaxFindable{(int64_t{1} << 48) - 1};

// The amount whose cents times the generator give `point`. Blocks, on `threads` threads (0 for one
// a core). Fails with `total_too_large` if there is none up to `most` and kMaxFindable, and with
// `busy` if it is stopped.
Result<notes::Amount> find_amount(const crypto::Point& point, notes::Amount most,
                                  size_t threads = 0, const std::stop_token& stop = {});

}  // namespace pledger::consortium
