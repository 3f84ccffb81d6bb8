#include "member_limits.h"

#include <fmt/format.h>

#include <algorithm>

#include "protocol/routes.h"

namespace pledger::relay::haproxy {
namespace {

// Counts that are not said to be per second, or at once, are over this period.
constexpr uint32_t kPeriodSeconds = 10;
constexpr uint32_t kWastedHandshakes = 1000;
constexpr uint32_t kUsualHandshakes = 100;
constexpr uint32_t kConnectionsAtOnce = 64;
constexpr uint32_t kFaultsAtOneValidator = 5;
constexpr uint32_t kReadsPerSecond = 100;
constexpr uint32_t kReadsAtOnce = 24;
// Only an act is larger. The relay cannot see what one will cost, so it counts them apart.
constexpr uint32_t kLargeCallBytes = 16 << 10;
constexpr uint32_t kCallsForEachLargeCall = 100;
constexpr uint32_t kFeedPeriodSeconds = 4;

constexpr std::string_view kConnectionRules =
    R"(  # Only rules that raise the level are logged, and they name a member at most once in a period.
  log global
  log-format "member %[ssl_c_s_dn(CN),json(utf8s)] %[var(txn.offence)]"
  timeout tarpit 250ms
  # A handshake costs the relay more than its sender. One is wasted unless it proves a member in
  # good standing, so any number of members may share an address.
  tcp-request connection track-sc0 src,ipmask(32,64) table addresses
  tcp-request connection set-var(sess.useful) sc_gpc1_rate(0)
  tcp-request connection reject if {{ sc_gpc0_rate(0),sub(sess.useful) ge {wasted_handshakes} }}
  tcp-request connection sc-inc-gpc0(0)
  acl is_flooding sc_http_req_rate(1) gt {flood}
  tcp-request session track-sc1 ssl_c_s_dn(CN) table by-member
  tcp-request session reject if is_flooding or {{ sc_conn_cur(1) gt {connections} }}
  tcp-request session sc-inc-gpc1(0) if {{ sc_conn_rate(1) le {usual_handshakes} }}
  acl is_offending var(txn.offence) -m found
  acl was_named sc_get_gpt0(1),sub(txn.period) eq 0
  http-request set-var(txn.period) date,div({period})
  # Even refusals take time, so a member that ignores them loses its connections.
  http-request set-var(txn.offence) str("is cut off: it floods the relay") if is_flooding
  http-request set-log-level warning if is_flooding !was_named
  http-request sc-set-gpt0(1) var(txn.period) if is_flooding
  http-request reject if is_flooding)";

constexpr std::string_view kRequestRules =
    R"(  acl is_large req.hdr_val(content-length) gt {large_bytes}
  # Faults count for one validator, so one that lies can turn a member away only from itself.
  http-request set-var-fmt(txn.pair) "%[path] %[ssl_c_s_dn(CN)]" if is_call
  http-request set-var(txn.offence) str("is limited: too many calls") if is_call {{ sc_gpc_rate(0,1) ge {calls} }}
  http-request set-var(txn.offence) str("is limited: too many large calls") if is_large {{ sc_gpc_rate(1,1) ge {large_calls} }}
  http-request set-var(txn.offence) str("is limited: too many invalid calls") if is_call {{ var(txn.pair),table_gpc0_rate(faults) ge {faults} }}
  http-request set-var(txn.offence) str("is limited: too many feed requests") if is_feed {{ sc_gpc_rate(2,1) ge {reads} }}
  http-request set-var(txn.offence) str("is limited: too many feed requests at once") if is_feed {{ ssl_c_s_dn(CN),table_conn_cur(readers) ge {reads_at_once} }}
  http-request set-var(txn.offence) str("is limited: too many bytes of the feed") if is_feed {{ sc_bytes_out_rate(1) gt {feed_bytes} }}
  http-request set-log-level warning if is_offending !was_named
  http-request sc-set-gpt0(1) var(txn.period) if is_offending
  http-request tarpit {too_fast} if is_offending
  # Only what is passed on counts, so a member that asks for too much still gets its share.
  http-request sc-inc-gpc(0,1) if is_call
  http-request sc-inc-gpc(1,1) if is_large
  http-request sc-inc-gpc(2,1) if is_feed
  http-request track-sc2 var(txn.pair) table faults if is_call
  http-request track-sc2 ssl_c_s_dn(CN) table readers if is_feed
  http-response set-var(txn.offence) str("sent an invalid call") if {{ res.hdr({fault_header}) -m found }}
  http-response sc-inc-gpc0(2) if is_offending
  http-response set-log-level warning if is_offending !was_named
  http-response sc-set-gpt0(1) var(txn.period) if is_offending)";

constexpr std::string_view kTables = R"(backend addresses
  stick-table type ipv6 size 1m expire {expiry}s store gpc0_rate({period}s),gpc1_rate({period}s)

backend by-member
  stick-table type string len 256 size 1m expire {expiry}s store conn_cur,conn_rate({period}s),http_req_rate({period}s),bytes_out_rate({feed_period}s),gpc_rate(3,1s),gpt0

backend faults
  stick-table type string len 288 size 1m expire {expiry}s store gpc0_rate({period}s)

backend readers
  stick-table type string len 256 size 1m expire {expiry}s store conn_cur)";

}  // namespace

MemberLimits member_limits(const Config& config) {
  using fmt::arg;
  const uint64_t calls = config.calls_per_second;
  return {
      fmt::format(kConnectionRules, arg("period", kPeriodSeconds),
                  arg("wasted_handshakes", kWastedHandshakes),
                  arg("usual_handshakes", kUsualHandshakes), arg("connections", kConnectionsAtOnce),
                  arg("flood", 2 * (calls + kReadsPerSecond) * kPeriodSeconds)),
      fmt::format(
          kRequestRules, arg("calls", calls), arg("large_bytes", kLargeCallBytes),
          arg("large_calls", 1 + calls / kCallsForEachLargeCall),
          arg("faults", kFaultsAtOneValidator), arg("fault_header", protocol::kFaultHeader),
          arg("reads", kReadsPerSecond), arg("reads_at_once", kReadsAtOnce),
          arg("feed_bytes", uint64_t{config.feed_mib_per_second} * kFeedPeriodSeconds << 20),
          arg("too_fast",
              error_reply(429, "too_many_calls", "this member is past a limit; slow down"))),
      fmt::format(kTables, arg("period", kPeriodSeconds), arg("expiry", 2 * kPeriodSeconds),
                  arg("feed_period", kFeedPeriodSeconds)),
      static_cast<uint32_t>(std::clamp<uint64_t>(2 * calls, 512, 2048))};
}

std::string error_reply(int status, std::string_view code, std::string_view message) {
  return fmt::format(
      R"(status {} content-type application/json string '{{"error":{{"code":"{}","message":"{}"}}}}')",
      status, code, message);
}

}  // namespace pledger::relay::haproxy
