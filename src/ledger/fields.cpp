#include "ledger/fields.h"

#include <algorithm>

namespace pledger::ledger {

const Bytes* Fields::find(const FieldKey& key) const {
  const auto field = fields_.find(Name{key.contract, key.field});
  if (field == fields_.end()) return nullptr;
  const auto entry = field->second->find(key.item);
  return entry == field->second->end() ? nullptr : &entry->second;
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
  const auto entries = fields_.find(Name{contract, field});
  if (entries == fields_.end()) return found;
  for (const auto& [item, value] : *entries->second)
    found.push_back({{contract, field, item}, value});
  return found;
}

std::vector<FieldChange> Fields::entries() const {
  std::vector<FieldChange> all;
  for (const auto& [name, field] : fields_) {
    std::ranges::move(entries(name.first, name.second), std::back_inserter(all));
  }
  return all;
}

bool Fields::agrees_on(const Fields& other, const ContractId& contract,
                       const FieldName& field) const {
  const Name name{contract, field};
  const auto ours = fields_.find(name);
  const auto theirs = other.fields_.find(name);
  if (ours == fields_.end() || theirs == other.fields_.end())
    return ours == fields_.end() && theirs == other.fields_.end();
  return ours->second == theirs->second || *ours->second == *theirs->second;
}

void Fields::apply(const FieldChange& change) {
  const Name name{change.key.contract, change.key.field};
  auto& shared = fields_[name];
  if (!shared) shared = std::make_shared<Entries>();
  if (shared.use_count() > 1) shared = std::make_shared<Entries>(*shared);
  // Taking a reference orders this write after the reads of a copy that another thread dropped.
  const std::shared_ptr<Entries> entries = shared;
  if (change.value) {
    entries->insert_or_assign(change.key.item, *change.value);
  } else {
    entries->erase(change.key.item);
  }
  if (entries->empty()) fields_.erase(name);
}

}  // namespace pledger::ledger
