#include "consortium/scripts.h"

#include "base/codec.h"

namespace pledger::consortium {

ledger::Query appoint_governor(const std::string& name, const BankKeys& keys) {
  return ledger::Insert{ledger::kGovernorsField, encode(keys.governor), to_bytes(as_bytes(name))};
}

ledger::Query deploy(const ledger::ContractId& contract, const std::string& relation) {
  return ledger::Insert{ledger::kContractsField, encode(contract), to_bytes(as_bytes(relation))};
}

}  // namespace pledger::consortium
