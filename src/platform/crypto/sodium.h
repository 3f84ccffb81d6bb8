// Private to crypto/: libsodium, started before main so that it picks its fastest code.
#pragma once

#include <sodium.h>

#include "base/check.h"

namespace pledger::crypto {

inline const bool kSodiumStarted = (PLEDGER_CHECK(sodium_init() >= 0), true);

}  // namespace pledger::crypto
