#include "ledger/fields.h"

namespace pledger::ledger {

const Bytes* Fields::find(const FieldKey& key) const {
  const auto entry = entries_.find(key);
  return entry == entries_.end() ? nullptr : &entry->second;
}

ByteView Fields::value(const ContractId& contract, const FieldName& field) const {
  const Bytes* found = find({contract, field, std::nullopt});
  return found == nullptr ? ByteView{} : *found;
}

bool Fields::contains(const ContractId& contract, const FieldName& field, ByteView item) const {
  return find({contract, field, to_bytes(item)}) != nullptr;
}

std::vector<FieldChange> Fields::entries(const ContractId& contract, const FieldName& field) const {
  std::vector<FieldChange> found;
  for (auto entry = entries_.lower_bound({contract, field, std::nullopt});
       entry != entries_.end() && entry->first.contract == contract && entry->first.field == field;
       ++entry) {
    found.push_back({entry->first, entry->second});
  }
  return found;
}

std::vector<FieldChange> Fields::entries() const {
  std::vector<FieldChange> all;
  all.reserve(entries_.size());
  for (const auto& [key, value] : entries_) all.push_back({key, value});
  return all;
}

void Fields::apply(const FieldChange& change) {
  if (change.value) {
    entries_.insert_or_assign(change.key, *change.value);
  } else {
    entries_.erase(change.key);
  }
}

}  // namespace pledger::ledger
