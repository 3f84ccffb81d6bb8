#include "ledger/coded_history.h"

#include "base/codec.h"
#include "ledger/act.h"

namespace pledger::ledger {

CodedHistory coded_history_of(const Fields& fields) {
  return decode<CodedHistory>(fields.value(kSystem, kCodedField)).value_or(CodedHistory{});
}

std::optional<CodedHistory> coded_history_in(std::span<const FieldChange> changes) {
  const FieldKey key{kSystem, kCodedField, std::nullopt};
  for (const FieldChange& change : changes) {
    if (change.key != key || !change.value) continue;
    if (auto coded = decode<CodedHistory>(*change.value)) return std::move(*coded);
  }
  return std::nullopt;
}

}  // namespace pledger::ledger
