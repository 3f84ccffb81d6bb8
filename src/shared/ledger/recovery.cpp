#include "ledger/recovery.h"

#include "base/codec.h"

namespace pledger::ledger {

EpochStart epoch_start_of(const Fields& fields) {
  const ByteView value = fields.value(kSystem, kEpochField);
  return value.empty() ? EpochStart{} : decode<EpochStart>(value).value_or(EpochStart{});
}

Position start_of_next_seal(const Fields& fields, Position end) {
  const Position first = epoch_start_of(fields).first_position;
  return first >> (kTreeDepth - 1) == 0 ? std::max(end, first) : end;
}

}  // namespace pledger::ledger
