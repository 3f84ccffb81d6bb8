// What a command asks the running members before it gives one of them up.
#pragma once

#include "group/folder/source.h"

namespace pledger::group {

// Fails with `alive` if member `id` answers.
Result<> check_is_gone(const Roster& roster, NodeId id);
// A new member's disk is blank, so it counts only once the other two have elected a leader.
// One of them must also say that it holds every store, unless the loss of some is accepted.
Result<> check_two_are_left(const Source& source, const Member& survivor, NodeId replaced,
                            Loss loss);

}  // namespace pledger::group
