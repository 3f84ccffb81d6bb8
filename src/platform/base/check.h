#pragma once

#include <cstdio>
#include <cstdlib>

namespace pledger {

[[noreturn]] void halt(const char* what, const char* file, int line);

}  // namespace pledger

// Stops the process on a broken invariant, in release builds too. Never for bad input. Within
// `attempt` it stops only that work.
#define PLEDGER_CHECK(...) \
  ((__VA_ARGS__) ? static_cast<void>(0) : ::pledger::halt(#__VA_ARGS__, __FILE__, __LINE__))
