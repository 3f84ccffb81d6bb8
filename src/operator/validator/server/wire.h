// The versions in which this release can exchange messages, so that it can run beside the next
// release. One that changes a message raises the newest, and translates
// here for peers that speak only the one before. tests/upgrade links such a release.
#pragma once

#include "net/shared_bytes.h"

namespace pledger::validator {

struct WireVersions {
  uint32_t oldest = 0;
  uint32_t newest = 0;
};

WireVersions wire_versions();

// `version` is the one agreed with that peer, and so one of those.
net::SharedBytes frame_of(net::SharedBytes message, uint32_t version);
ByteView message_in(ByteView frame, uint32_t version);

}  // namespace pledger::validator
