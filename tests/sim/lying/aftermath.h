#pragma once

#include "sim/lying/stage.h"

namespace pledger::sim {

// Stops the liar, judges the evidence, and does what the runbook says until the rest go on without
// it.
void settle_after_liar(Stage& stage);

}  // namespace pledger::sim
