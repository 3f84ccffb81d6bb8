// Argon2id. Each call that hashes takes tens of milliseconds, so none belongs on a loop.
#pragma once

#include <string>

#include "base/result.h"

namespace pledger::service {

Result<> check_new_password(std::string_view password);

std::string hash_password(std::string_view password);

// An empty `hash` matches nothing and takes as long, so that timing does not tell who exists.
bool password_matches(const std::string& hash, std::string_view password);

}  // namespace pledger::service
