// What the two kinds of HttpClient share.
#pragma once

#include "net/http_client.h"

namespace pledger::net {

std::unique_ptr<HttpClient> open_http1_client(EventLoop& loop, HttpClientOptions options);
std::unique_ptr<HttpClient> open_http2_client(EventLoop& loop, HttpClientOptions options);

inline constexpr size_t kClientReadBytes = 2 << 10;
// How long a connection waits for each step of its opening, or for a sign of life after a timeout.
inline constexpr Duration kClientPatience = std::chrono::seconds(5);

inline bool is_repeatable(const HttpRequest& request, const HttpClientOptions& options) {
  return request.method != "POST" || options.posts_are_idempotent;
}

inline std::string expected_host(const HttpClientOptions& options) {
  return options.tls.accepts_any_host() ? "" : without_final_dot(options.server.host);
}

inline std::string host_header(const Address& server) {
  return to_string({without_final_dot(server.host), server.port});
}

uint64_t moved_on(const auto& connections) {
  uint64_t bytes = 0;
  for (const auto& connection : connections) bytes += connection->socket().moved_bytes();
  return bytes;
}

inline tl::unexpected<Error> fail_at(const Address& server, std::string code,
                                     const std::string& why) {
  return fail(std::move(code), to_string(server) + ": " + why);
}

// A connection that fails over a certificate has carried no request, and the caller needs the
// cause.
inline bool is_about_certificate(const Error& reason) {
  return reason.code == "untrusted_certificate" || reason.code == "certificate_expired" ||
         reason.code == "certificate_rejected";
}

}  // namespace pledger::net
