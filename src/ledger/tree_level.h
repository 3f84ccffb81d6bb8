#pragma once

#include "ledger/tree.h"

namespace pledger::ledger {

// Gives `parent_of` each two children, much sooner than one by one.
void parents_of(std::span<const TreeHash> children, std::span<TreeHash> parents);

}  // namespace pledger::ledger
