#include "ledger/fields.h"

#include <set>

#include "crypto/hash.h"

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

FieldsHash Fields::hash() const {
  std::vector<FieldsHash> hashes;
  for (const auto& [name, field] : fields_) {
    std::call_once(field.hash->once, [&] {
      crypto::Hasher hasher("pledger.field");
      encode_to(hasher, FieldKey{name.first, name.second});
      for (const auto& [item, value] : field.entries) {
        encode_to(hasher, item);
        encode_to(hasher, value);
      }
      field.hash->hash = {hasher.finish()};
    });
    hashes.push_back(field.hash->hash);
  }
  return crypto::hash<FieldsHash>("pledger.fields", hashes);
}

bool read_custom(Decoder& decoder, Fields& fields) {
  fields = {};
  uint32_t count = 0;
  if (!decoder.read(count)) return false;
  for (std::optional<FieldKey> last; count > 0; --count) {
    FieldChange entry;
    if (!decoder.read(entry) || !entry.value || (last && entry.key <= *last)) return false;
    fields.apply(entry);
    last = std::move(entry.key);
  }
  return true;
}

void Fields::apply(const FieldChange& change) {
  const Name name{change.key.contract, change.key.field};
  Field& field = fields_[name];
  field.reading = nullptr;
  field.hash = std::make_shared<LazyHash>();
  if (const Bytes* old = field.entries.find(change.key.item))
    bytes_ -= encoded_size(change.key) + encoded_size(std::optional<ByteView>(*old));
  if (change.value) {
    bytes_ += encoded_size(change);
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
