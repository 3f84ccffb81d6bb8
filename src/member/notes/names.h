// Members' names. They become folder names, and other members' clerks type them.
#pragma once

#include <array>
#include <span>
#include <string>
#include <string_view>

#include "base/result.h"

namespace pledger::notes {

inline constexpr size_t kMaxNameBytes = 64;

// What holds of every name on a ledger: UTF-8 of a fit length, with no slash, ASCII control
// character, leading dot or surrounding spaces. It uses no Unicode tables, so every release agrees.
// Fails with `bad_name`.
Result<> check_name(std::string_view name);

// Names look alike if they share one of these. Each is the skeleton of Unicode Technical Standard
// 39, without case. Folding the case first makes "MILL" like "mill", and last, "miIl".
std::array<std::string, 2> appearances_of(const std::string& name);

// Judges names that are not yet on the ledger, by the installed Unicode tables. Beyond check_name,
// it refuses invisible characters, and a name that looks like one in `taken` or another in `names`.
// Fails with `bad_name`.
Result<> check_new_names(std::span<const std::string> names,
                         std::span<const std::string> taken = {});

}  // namespace pledger::notes
