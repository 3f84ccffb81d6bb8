#pragma once

namespace pledger {

// Makes the whole process give freed pages back to the system at once. Otherwise a thread gives
// them back only when it next allocates, so an idle one keeps what its last large job used.
void return_freed_memory_at_once();

}  // namespace pledger
