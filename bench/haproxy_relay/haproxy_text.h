#pragma once

#include "relay/config.h"

namespace pledger::relay::haproxy {

// A running HAProxy can add servers but no backends, so there are this many for joiners to come.
inline constexpr size_t kSpareBackends = 64;

// A server that is added later takes no defaults, so it is given these too.
inline constexpr std::string_view kServerTls = "ssl-min-ver TLSv1.3 no-tls-tickets";
inline constexpr std::string_view kServerOptions = "ssl verify required pool-purge-delay 2m";
// With `proto h2`, HAProxy 2.6 would share a connection before its handshake has ended. One that
// fails while no call waits on it then stays in the pool, and swallows calls for good.
inline constexpr std::string_view kCallOptions =
    "alpn h2 check inter 300ms fall 1 rise 1 on-marked-down shutdown-sessions";

// The file in the scratch folder that holds this validator's authority.
std::string authority_file(size_t validator);

// The text of haproxy.cfg. The paths in `config` must be absolute.
std::string haproxy_text(const Config& config, const ledger::ValidatorSet& validators,
                         uint16_t fanout_port);

}  // namespace pledger::relay::haproxy
