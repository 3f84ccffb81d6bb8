#pragma once

#include <atomic>

#include "wallet/store/storage.h"

namespace pledger::group {

// A store for a leader's wallet that cannot be stopped at once. It can only be read, and a read
// fails if `has_ended` is set by the time that it returns. So none shows the next leader's writes.
std::shared_ptr<wallet::Storage> fenced(std::shared_ptr<wallet::Storage> storage,
                                        std::shared_ptr<const std::atomic<bool>> has_ended);

}  // namespace pledger::group
