#pragma once

#include "archive/follower.h"
#include "archive/shared.h"

namespace pledger::archive {

// Drives the follower until it is asked to stop: it chooses the validator to read from, hears of
// changes to their set, and paces the writes.
void keep_following(const std::stop_token& stop, Shared& shared, Follower& follower);

}  // namespace pledger::archive
