// The contracts' public state.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>

#include "ledger/transcript.h"

namespace pledger::ledger {

// Names a field's value, or with `item`, one item of its set.
struct FieldKey {
  ContractId contract;
  FieldName field;
  std::optional<Bytes> item;
  auto operator<=>(const FieldKey&) const = default;
};

struct FieldChange {
  FieldKey key;
  std::optional<Bytes> value;  // None removes the entry.
  bool operator==(const FieldChange&) const = default;
};

// The public fields of all contracts. A wallet keeps a copy by applying each seal's changes.
// Copies share each field until it changes, so a snapshot for every seal is cheap.
class Fields {
 public:
  const Bytes* find(const FieldKey& key) const;
  // Empty if it is not set. Valid until the next change.
  ByteView value(const ContractId& contract, const FieldName& field) const;
  bool contains(const ContractId& contract, const FieldName& field, ByteView item) const;
  // The field's value, if set, and then its items in byte order.
  std::vector<FieldChange> entries(const ContractId& contract, const FieldName& field) const;
  // The changes that build this state from nothing.
  std::vector<FieldChange> entries() const;
  // Whether the field has the same entries in both. It is quick if the copies still share it.
  bool agrees_on(const Fields& other, const ContractId& contract, const FieldName& field) const;

  void apply(const FieldChange& change);

 private:
  using Entries = absl::btree_map<std::optional<Bytes>, Bytes>;  // By item.
  using Name = std::pair<ContractId, FieldName>;

  absl::btree_map<Name, std::shared_ptr<Entries>> fields_;
};

}  // namespace pledger::ledger
