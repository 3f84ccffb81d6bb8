// This release speaks one version, so there is nothing to translate.
#include "validator/server/wire.h"

#include "validator/messages.h"

namespace pledger::validator {

WireVersions wire_versions() { return {kWireVersion, kWireVersion}; }

net::SharedBytes frame_of(net::SharedBytes message, uint32_t) { return message; }

ByteView message_in(ByteView frame, uint32_t) { return frame; }

}  // namespace pledger::validator
