#pragma once

namespace pledger {

// Makes the whole process give freed pages back to the system at once. Otherwise a thread gives
// them back only when it next allocates, so an idle one keeps what its last large job used.
void return_freed_memory_at_once();

// Makes it keep them for some seconds, in huge pages. That suits a process through which a steady
// stream of large buffers passes, each of which would otherwise be cleared by the kernel anew.
void keep_freed_memory_a_while();

}  // namespace pledger
