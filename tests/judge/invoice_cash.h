// Whose the party's cash is, by the manual's rule.
#pragma once

#include "judge/record.h"

namespace pledger::reference {

// What is left for a reference whose payment came back or failed, ahead of a transaction.
Amount cash_left_for(const Record& record, const std::string& ref, ledger::Position position);

}  // namespace pledger::reference
