// How far away a server is, found without asking anything of its program.
#pragma once

#include "net/address.h"
#include "net/event_loop.h"

namespace pledger::net {

// Opens a TCP connection and closes it, having sent nothing. The two kernels time that, so a busy
// program at either end does not look far away, and the server pays for no TLS handshake.
// Call it on `loop`. `done` runs there later, and only if the connection was made by `timeout`.
// Nothing is tried if the environment names a proxy for that server.
void measure_round_trip(EventLoop& loop, const Address& server, Duration timeout,
                        Callback<Duration> done);

}  // namespace pledger::net
