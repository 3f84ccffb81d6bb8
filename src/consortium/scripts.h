// The pieces of script that the founding act and later acts share.
#pragma once

#include "consortium/enrolment.h"
#include "ledger/act.h"

namespace pledger::consortium {

ledger::Query record_member(const notes::Member& member);

// Makes `root` the newest registry root, and leaves earlier ones valid.
void add_registry_root(ledger::Transcript& transcript, const notes::RegistryRoot& root);

// For a script on the system's fields.
ledger::Query appoint_governor(const std::string& name, const BankKeys& keys);
ledger::Query deploy(const ledger::ContractId& contract, const std::string& relation);

}  // namespace pledger::consortium
