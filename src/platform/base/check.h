#pragma once

#include <cstdio>
#include <cstdlib>

namespace pledger {

[[noreturn]] inline void halt(const char* what, const char* file, int line) {
  std::fprintf(stderr, "broken invariant at %s:%d: %s\n", file, line, what);
  std::abort();
}

}  // namespace pledger

// Stops the process on a broken invariant, in release builds too. Never for bad input.
#define PLEDGER_CHECK(...) \
  ((__VA_ARGS__) ? static_cast<void>(0) : ::pledger::halt(#__VA_ARGS__, __FILE__, __LINE__))
