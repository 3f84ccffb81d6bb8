// An act names the format that the ledger should move to. The validators make the switch
// themselves, once all of them can write it.
#pragma once

#include <algorithm>

#include "base/codec.h"
#include "ledger/act.h"

namespace pledger::ledger {

inline constexpr const char* kWantedFormatField = "wanted_format";  // The Format's byte.

// Acts and messages may name a format that this release does not know.
constexpr Format last_value(Format) { return Format{UINT8_MAX}; }

// Format 2 needs no act, since no wallet of this release can prove in format 1.
inline Format wanted_format_of(const Fields& fields) {
  const ByteView value = fields.value(kSystem, kWantedFormatField);
  return std::max({Format::v2, format_of(fields), value.empty() ? Format::v1 : Format{value[0]}});
}

inline Script script_wanting(Format format) {
  return {kSystem, {Assign{kWantedFormatField, encode(format)}}};
}

}  // namespace pledger::ledger
