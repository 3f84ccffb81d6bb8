// The HTTPS server at which clerks reach a wallet.
#pragma once

#include "net/http_server.h"
#include "service/api/router.h"
#include "service/folder/config.h"

namespace pledger::service {

// Both run on the server's threads. The first may refuse a call by its header alone.
using Screen = std::function<std::optional<net::HttpReply>(const net::HttpRequest&)>;
using Handler = std::function<void(net::HttpRequest, std::unique_ptr<Channel>)>;

std::unique_ptr<Channel> channel_to(net::Responder responder);

// `router` gives the limits on bodies, and must outlive the server.
Result<std::unique_ptr<net::HttpServer>> listen(const Config& config, const net::Tls& tls,
                                                const Router& router, Screen screen,
                                                Handler handler);

// The same in two steps, for a host, which changes some options.
net::HttpServerOptions options_for_clerks(const Config& config, const net::Tls& tls,
                                          const Router& router, Screen screen);
Result<std::unique_ptr<net::HttpServer>> listen(net::HttpServerOptions options, Handler handler);

}  // namespace pledger::service
