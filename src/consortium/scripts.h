// The pieces of script that the founding act and later acts share.
#pragma once

#include "consortium/enrolment.h"
#include "ledger/act.h"

namespace pledger::consortium {

// For a script on the system's fields.
ledger::Query appoint_governor(const std::string& name, const BankKeys& keys);
ledger::Query deploy(const ledger::ContractId& contract, const std::string& relation);

}  // namespace pledger::consortium
