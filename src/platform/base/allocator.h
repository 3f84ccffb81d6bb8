#pragma once

#include <cstddef>

namespace pledger {

// Makes the whole process give freed pages back to the system at once. Otherwise a thread gives
// them back only when it next allocates, so an idle one keeps what its last large job used.
void return_freed_memory_at_once();

// For a process through which large buffers pass, and whose load may begin at any moment. A page's
// first use takes the kernel microseconds, and far longer in a virtual machine. So this touches so
// many bytes, but at most an eighth of the machine's, and keeps them for good. Other memory is kept
// for some seconds after it is freed. Call it once; it returns at once.
void keep_memory_warm(size_t bytes);
// Whether the heap has such memory, which lies in huge pages.
bool is_heap_warm();

}  // namespace pledger
