#include "consortium/scripts.h"

#include "base/codec.h"

namespace pledger::consortium {

ledger::Query record_member(const notes::Member& member) {
  return ledger::Insert{notes::kMembersField, encode(member.id), encode(member)};
}

void add_registry_root(ledger::Transcript& transcript, const notes::RegistryRoot& root) {
  transcript.emplace_back(ledger::Insert{notes::kRegistriesField, encode(root)});
  transcript.emplace_back(ledger::Assign{notes::kRegistriesField, encode(root)});
}

ledger::Query appoint_governor(const std::string& name, const BankKeys& keys) {
  return ledger::Insert{ledger::kGovernorsField, encode(keys.governor), to_bytes(as_bytes(name))};
}

ledger::Query deploy(const ledger::ContractId& contract, const std::string& relation) {
  return ledger::Insert{ledger::kContractsField, encode(contract), to_bytes(as_bytes(relation))};
}

}  // namespace pledger::consortium
