// The contracts' public state.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <mutex>

#include "base/codec.h"
#include "base/shared_map.h"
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

using FieldsHash = Digest<struct FieldsHashTag>;

// The public fields of all contracts. A wallet keeps a copy by applying each seal's changes.
// Copies share all that has not changed, so a snapshot for every seal is cheap.
class Fields {
 public:
  const Bytes* find(const FieldKey& key) const;
  // Empty if it is not set. Valid until the next change.
  ByteView value(const ContractId& contract, const FieldName& field) const;
  bool contains(const ContractId& contract, const FieldName& field, ByteView item) const;
  // The field's value, if set, and then its items in byte order.
  std::vector<FieldChange> entries(const ContractId& contract, const FieldName& field) const;
  // The changes that build this state from nothing.
  std::vector<FieldChange> entries() const { return changes_since({}); }
  // The changes that build it from `earlier`, in key order. It is quick between related copies.
  std::vector<FieldChange> changes_since(const Fields& earlier) const;
  // Whether the field has the same entries in both. It is quick if the copies still share it.
  bool agrees_on(const Fields& other, const ContractId& contract, const FieldName& field) const;

  uint64_t bytes() const { return bytes_; }  // Of the encoded entries.
  // Only the fields that have changed since any copy was last hashed take time.
  FieldsHash hash() const;

  void apply(const FieldChange& change);

  // The encoding is that of `entries()`.
  friend void encode_custom(auto& sink, const Fields& fields) {
    uint32_t count = 0;
    for (const auto& [name, field] : fields.fields_) count += field.entries.size();
    encode_to(sink, count);
    for (const auto& [name, field] : fields.fields_) {
      const Bytes prefix = encode(name.first, name.second);
      for (const auto& [item, value] : field.entries) {
        sink(prefix.data(), prefix.size());
        encode_to(sink, item);
        encode_to(sink, std::optional<ByteView>(value));
      }
    }
  }
  friend bool read_custom(Decoder& decoder, Fields& fields);

  // A reader may leave beside a field what it has worked out from that field alone. Copies share
  // it, and the field's next change drops it. Each field has one type of reading.
  void keep_reading(const ContractId& contract, const FieldName& field,
                    std::shared_ptr<const void> reading);
  std::shared_ptr<const void> reading(const ContractId& contract, const FieldName& field) const;

 private:
  struct LazyHash {
    std::once_flag once;
    FieldsHash hash;
  };
  struct Field {
    SharedMap<std::optional<Bytes>, Bytes> entries;  // By item.
    std::shared_ptr<const void> reading;
    std::shared_ptr<LazyHash> hash;
  };
  using Name = std::pair<ContractId, FieldName>;

  const Field& named(const Name& name) const;

  absl::btree_map<Name, Field> fields_;
  uint64_t bytes_ = 0;
};

}  // namespace pledger::ledger
