#pragma once

#include "judge/record.h"

namespace pledger::reference {

// Plays the script against real wallets, decides what still awaits approval, and checks every
// promise. The same script always leaves the same record.
std::optional<Broken> play(const Script& script, Record& record);

// The setting, and then the acts and the ledger's events by their times.
std::string story_of(const Script& script, const Record& record);

}  // namespace pledger::reference
