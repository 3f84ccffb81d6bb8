#pragma once

#include "sim/lying/liar.h"

namespace pledger::sim {

// A few at a time, since one that ends the liar's lead early would hide what the others can do.
std::vector<std::unique_ptr<Trick>> draw_tricks(Liar& liar);

}  // namespace pledger::sim
