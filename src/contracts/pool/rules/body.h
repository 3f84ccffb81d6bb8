// The body of a message of format 4: tagged fields, which the relation delivers without reading.
// So a later release can add a field with no new format of the ledger.
//
// A field is a number that holds its tag, and then its value. If that first number is even the
// value is a number, and otherwise it is bytes behind their length. A reader can thus pass over a
// tag that it does not know. A field that changes anyone's books may be written only after an act
// of a new kind, at which older wallets stop.
#pragma once

#include "contracts/pool/rules/details.h"

namespace pledger::pool {

inline constexpr size_t kMaxBodyBytes = 33;  // With no field that format 3 lacks.

// What the ledger never has, such as Details::wired, is left out.
Bytes pack_body(const Details& details);

// Any bytes give details, since any member can send any. A body that is malformed, or has a value
// out of range, gives none. Of two fields with one tag, the later counts.
Details unpack_body(ByteView body);

// For packed Details, which end with such fields.
void pack_fields_of_format4(notes::Packer& out, const Details& details);
void unpack_fields(notes::Unpacker& in, Details& details);

// A request's details are packed Details, unless they start with this byte. A body then follows as
// it is on the ledger.
inline constexpr uint8_t kBodyFollows = 0;
Bytes body_in(ByteView details);
Bytes as_details(ByteView body);

}  // namespace pledger::pool
