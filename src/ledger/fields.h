#pragma once

#include <absl/container/btree_map.h>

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

  void apply(const FieldChange& change);

 private:
  absl::btree_map<FieldKey, Bytes> entries_;
};

}  // namespace pledger::ledger
