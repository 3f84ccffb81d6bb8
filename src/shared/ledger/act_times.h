// When each act took effect, for rules that require public notice. Only acts of format 2 after the
// genesis have a time.
#pragma once

#include "base/codec.h"
#include "ledger/act.h"

namespace pledger::ledger {

// Item: encoded sequence. Value: the time of the act's seal, as an encoded uint64_t.
inline constexpr const char* kActTimesField = "act_times";

inline std::optional<uint64_t> time_of_act(const Fields& fields, uint64_t sequence) {
  const Bytes* bytes = fields.find({kSystem, kActTimesField, encode(sequence)});
  if (bytes == nullptr) return std::nullopt;
  const Result<uint64_t> unix_time_ms = decode<uint64_t>(*bytes);
  return unix_time_ms ? std::optional(*unix_time_ms) : std::nullopt;
}

}  // namespace pledger::ledger
