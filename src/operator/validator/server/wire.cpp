// The newer version only adds kinds of message, so there is nothing to translate.
#include "validator/server/wire.h"

#include "validator/messages.h"
#include "validator/ports.h"

namespace pledger::validator {

WireVersions wire_versions() { return {kWireVersion, kLinkVersion}; }

net::SharedBytes frame_of(net::SharedBytes message, uint32_t) { return message; }

ByteView message_in(ByteView frame, uint32_t) { return frame; }

}  // namespace pledger::validator
