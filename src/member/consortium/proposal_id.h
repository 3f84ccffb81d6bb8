// A member's own lock is no act, so it raises no version. A proposal's id is random, but says how
// many members were locked when it was made, in a way that earlier releases take for chance.
#pragma once

#include "notes/registry.h"

namespace pledger::consortium {

uint64_t new_proposal_id(const notes::Registry& registry);
// False for an id that an earlier release drew. Only an act about the members ends a lock.
bool is_from_before_a_lock(uint64_t id, const notes::Registry& registry);

}  // namespace pledger::consortium
