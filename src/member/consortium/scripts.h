// The pieces of script that the founding act and later acts share.
#pragma once

#include "consortium/governance.h"

namespace pledger::consortium {

// For a script on the system's fields.
ledger::Query appoint_governor(const std::string& name, const crypto::SignerKey& key);
ledger::Query deploy(const ledger::ContractId& contract, const std::string& relation);

// Fails with `unknown_member`.
Result<notes::Member> member_named(const PublicView& view, const std::string& name);
ledger::Query require_newest_registry(const pool::State& pool);
// Writes the record, and leaves the new registry's root as the only valid one.
Result<ledger::Script> replace_member(const PublicView& view, const notes::Member& member);
// Ends this bank's vote. Run it with replace_member, which fails if the banks have changed.
ledger::Script governors_without(const PublicView& view, const std::string& name);

}  // namespace pledger::consortium
