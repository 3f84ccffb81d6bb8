// What the fuzzers of the two versions of HTTP share.
#pragma once

#include "base/bytes.h"

namespace pledger::fuzz {

enum class HttpVersion { one, two };

// Sends the input to a server's session on a new TLS connection, and returns all that came back.
// Its first byte sets the size of the pieces in which the rest is sent.
Bytes send_to_server(HttpVersion version, ByteView input);

}  // namespace pledger::fuzz
