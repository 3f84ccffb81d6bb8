#include "ledger/fields.h"

#include <set>

namespace pledger::ledger {

const Fields::Field& Fields::named(const Name& name) const {
  static const Field empty;
  const auto field = fields_.find(name);
  return field == fields_.end() ? empty : field->second;
}

const Bytes* Fields::find(const FieldKey& key) const {
  return named({key.contract, key.field}).entries.find(key.item);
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
  for (const auto& [item, value] : named({contract, field}).entries)
    found.push_back({{contract, field, item}, value});
  return found;
}

std::vector<FieldChange> Fields::changes_since(const Fields& earlier) const {
  std::set<Name> names;
  for (const Fields* side : {this, &earlier}) {
    for (const auto& [name, field] : side->fields_) names.insert(name);
  }
  std::vector<FieldChange> changes;
  for (const Name& name : names) {
    named(name).entries.for_each_change_since(
        earlier.named(name).entries, [&](const std::optional<Bytes>& item, const Bytes* value) {
          changes.push_back({{name.first, name.second, item},
                             value == nullptr ? std::nullopt : std::optional(*value)});
        });
  }
  return changes;
}

bool Fields::agrees_on(const Fields& other, const ContractId& contract,
                       const FieldName& field) const {
  const Name name{contract, field};
  bool agrees = true;
  named(name).entries.for_each_change_since(other.named(name).entries,
                                            [&](const auto&...) { agrees = false; });
  return agrees;
}

void Fields::apply(const FieldChange& change) {
  const Name name{change.key.contract, change.key.field};
  Field& field = fields_[name];
  field.reading = nullptr;
  if (change.value) {
    field.entries.put(change.key.item, *change.value);
  } else {
    field.entries.erase(change.key.item);
  }
  if (field.entries.empty()) fields_.erase(name);
}

void Fields::keep_reading(const ContractId& contract, const FieldName& field,
                          std::shared_ptr<const void> reading) {
  fields_.at({contract, field}).reading = std::move(reading);
}

std::shared_ptr<const void> Fields::reading(const ContractId& contract,
                                            const FieldName& field) const {
  return named({contract, field}).reading;
}

}  // namespace pledger::ledger
