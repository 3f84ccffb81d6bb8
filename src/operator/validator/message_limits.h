// How much a peer may send of each kind. Whatever a validator keeps of a message, or passes on, is
// then bounded too, and fits in a frame.
#pragma once

#include "validator/messages.h"

namespace pledger::validator {

inline constexpr size_t kMaxSealsInRun = 256;

// As decode_message, but it first refuses what is longer than any sound validator would send.
Result<Message> decode_from_peer(ByteView bytes);

// Whether a sound leader could have proposed a command of this length.
bool is_within_limits(const Command& command);

}  // namespace pledger::validator
