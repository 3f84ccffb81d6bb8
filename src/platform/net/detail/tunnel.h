#pragma once

#include "net/detail/socket.h"
#include "net/proxy.h"

namespace pledger::net {

// Connects `socket` to `server`, through the environment's proxy if that has one for it. The socket
// must live until `done` has run.
void connect_by_proxy(Socket& socket, const Address& server, Callback<Result<>> done);

}  // namespace pledger::net
