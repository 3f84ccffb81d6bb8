#pragma once

#include <cstddef>

namespace pledger::testing {

// The bytes that are allocated and not freed, in a test that has only one thread.
size_t live_heap_bytes();

}  // namespace pledger::testing
