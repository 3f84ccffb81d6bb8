#include "haproxy_text.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "member_limits.h"
#include "protocol/envelope.h"
#include "protocol/routes.h"

namespace pledger::relay::haproxy {
namespace {

constexpr std::string_view kTemplate =
    R"(# Written from relay.toml at every start. Change that file, not this one.
global
  log stderr format iso daemon notice
  fd-hard-limit 262144
  {threads}
  ssl-default-bind-options ssl-min-ver TLSv1.3 no-tls-tickets
  ssl-default-bind-curves X25519:P-256
  ssl-default-server-options {server_tls}
  ssl-default-server-ciphersuites TLS_AES_128_GCM_SHA256
  tune.ssl.cachesize 0
  tune.pattern.cache-size 0
  tune.h2.max-concurrent-streams {streams}
  # A wallet holds a request open for each seal, and each needs a connection to a validator.
  tune.pool-low-fd-ratio 50
  tune.pool-high-fd-ratio 60

defaults
  mode http
  # It covers the handshake, and giving up on those under load only makes more of them.
  timeout connect 5s
  timeout client 60s
  timeout http-request 10s
  # Longer than a wallet keeps an idle connection.
  timeout http-keep-alive 5m
  timeout server 10s
  # A connection that outlived an outage would stall until the validator's next retransmission,
  # which can come as long after the outage as that lasted. So a silent one is closed.
  option srvtcpka
  srvtcpka-idle 1s
  srvtcpka-intvl 1s
  srvtcpka-cnt 2
  # All members share the connections to a validator, so a connection says nothing of the sender.
  http-reuse always
  # A name that is not found yet gets an address that fails at once. With none, it could not be set.
  default-server {server_options} tcp-ut 2s init-addr libc,255.255.255.255

# It logs only members that break a limit: a record of who called when is what the relay exists to avoid.
frontend members
  bind {listen} ssl crt {certificate} ca-file {member_authority} verify required alpn h2,http/1.1
  backlog 4096
  # A slow sender then holds no connection to a validator.
  option http-buffer-request
{connection_rules}
  acl is_call path_reg ^/v1/call/[0-9]+$
  acl is_feed path_reg ^/v1/seals/[0-9]+/[0-9]+/[a-z]+$ ^/v1/validators/[0-9]+$
{barred}{readiness}
  http-request return {not_found} unless is_call METH_POST or is_feed METH_GET
  http-request return {too_large} if {{ req.body_size gt {max_body} }} or is_call !{{ req.hdr(content-length) -m found }}
{request_rules}
  # Only the path and the body go on.
  http-request del-header ^(?!content-length$) -m reg
  http-request set-uri %[path]
  http-request set-header host validator
  use_backend feed if is_feed
  use_backend call-%[path,field(4,/)]
  default_backend nowhere

backend nowhere
  http-request return {not_found}

{tables}

frontend metrics
  bind {metrics_listen}
  http-request use-service prometheus-exporter if {{ path /metrics }}
{readiness}
  http-request return {not_found}

# The fan-out process beside this one has the feed, and counts each member's reads by its name.
backend feed
  option httpchk GET /readyz
  http-request set-header member %[ssl_c_s_dn(CN)]
  server fanout 127.0.0.1:{fanout_port} no-ssl verify none check inter 500ms rise 1 pool-purge-delay 2m

# Calls share a few HTTP/2 connections, so a burst or a stall starts no handshakes. The feed does
# not, since one member who read a long reply slowly would hold up the others.
# A call is never sent twice: the answer to a second copy could deny that the first was taken.
# A validator that does not accept a bare connection in time is taken for lost. Its calls then fail
# at once, so wallets try another without each having to find out by waiting.
{call_backends})";

constexpr std::string_view kReadiness = R"(  http-request return status 200 if { path /livez }
  http-request return status 200 if { path /readyz } { nbsrv(feed) gt 0 }
  http-request return status 503 if { path /readyz })";

// HAProxy reads \xHH inside double quotes, so no text can end the word or name a variable.
std::string quote(const std::string& text) {
  std::string quoted;
  for (const unsigned char letter : text) {
    const bool plain =
        absl::ascii_isalnum(letter) || letter == '/' || letter == '.' || letter == '-';
    quoted += plain ? std::string(1, static_cast<char>(letter)) : fmt::format("\\x{:02x}", letter);
  }
  return '"' + quoted + '"';
}

// HAProxy takes an IPv6 address without brackets.
std::string spell(const net::Address& address) {
  return fmt::format("{}:{}", address.host, address.port);
}

std::string server_line(const Config& config, size_t id) {
  return fmt::format("  server validator-{} {} ca-file {}\n", id, spell(config.validators[id]),
                     quote(config.scratch / authority_file(id)));
}

std::string barring_rules(const std::vector<std::string>& names) {
  std::string rules;
  for (const std::string& name : names) {
    rules += fmt::format("  acl is_barred ssl_c_s_dn(CN),hex -i {}\n", to_hex(as_bytes(name)));
  }
  if (names.empty()) return rules;
  return fmt::format("{}  http-request return {} if is_barred\n", rules,
                     error_reply(403, "barred", "ask the office for a new certificate"));
}

}  // namespace

std::string authority_file(size_t validator) { return fmt::format("validator-{}.pem", validator); }

std::string haproxy_text(const Config& config, const ledger::ValidatorSet& validators,
                         uint16_t fanout_port) {
  using fmt::arg;
  std::string call_backends;
  for (const size_t id : validators.members()) {
    call_backends +=
        fmt::format("backend call-{}\n  retries 0\n  default-server {} no-check-ssl\n{}", id,
                    kCallOptions, server_line(config, id));
  }
  for (size_t spare = 0; spare < kSpareBackends; ++spare) {
    call_backends +=
        fmt::format("backend call-{}\n  retries 0\n  http-request return {} if {{ nbsrv eq 0 }}\n",
                    validators.ever().size() + spare,
                    error_reply(404, "not_found", "this relay reaches no such validator"));
  }
  const MemberLimits limits = member_limits(config);
  return fmt::format(
      kTemplate, arg("connection_rules", limits.connection_rules),
      arg("request_rules", limits.request_rules), arg("tables", limits.tables),
      arg("streams", limits.streams),
      arg("threads", config.threads > 0 ? fmt::format("nbthread {}", config.threads) : ""),
      arg("readiness", kReadiness), arg("listen", spell(config.listen)),
      arg("metrics_listen", spell(config.metrics_listen)),
      arg("certificate", quote(config.certificate)),
      arg("member_authority", quote(config.member_authority)),
      arg("barred", barring_rules(config.barred)), arg("max_body", protocol::kMaxEnvelopeBytes),
      arg("not_found", error_reply(404, "not_found", "a relay passes on only calls and seals")),
      arg("too_large",
          error_reply(413, "body_too_large", "a call must state a length within the limit")),
      arg("fanout_port", fanout_port), arg("server_tls", kServerTls),
      arg("server_options", kServerOptions), arg("call_backends", call_backends));
}

}  // namespace pledger::relay::haproxy
