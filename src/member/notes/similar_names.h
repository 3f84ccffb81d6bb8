#pragma once

#include "notes/registry.h"

namespace pledger::notes {

// Some of the members' names, with every one that looks like one of `names`. So it can stand for
// them all in check_new_names. A process works out each member's looks once, in 3 µs. Thread-safe.
std::vector<std::string> names_like(std::span<const std::string> names, const Members& members);

}  // namespace pledger::notes
