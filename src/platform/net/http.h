#pragma once

#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/loop.h"
#include "net/shared_bytes.h"

namespace pledger::net {

// Content-Length, Transfer-Encoding, Connection and Host are added on sending.
using Headers = std::vector<std::pair<std::string, std::string>>;

// The first header of this name, in any case.
std::optional<std::string_view> find_header(const Headers& headers, std::string_view name);

struct HttpRequest {
  std::string method = "GET";
  std::string target;  // The path and the query, as sent.
  Headers headers;
  Bytes body;
  std::string client_name;  // On a server: the name in the client's certificate, if any.
  std::string client_host;  // On a server: the IP address that it came from.

  std::string_view path() const;
  // Percent-decoded. Of a repeated name, the first counts.
  std::map<std::string, std::string> query() const;
  std::optional<std::string> repeated_parameter() const;
};

// What a client receives.
struct HttpResponse {
  unsigned status = 0;
  Headers headers;
  Bytes body;
};

// Lets a caller watch one request, and give it up. Use it on the client's loop.
struct RequestControl {
  size_t received_bytes = 0;  // Of the response, so far.
  Task on_cancel;             // Set while the request can be stopped.
  // If set, it gets the status and the body so far whenever that grows. It must not use the client.
  Callback<unsigned, ByteView> on_growth;

  // The request's callback still runs, with an error unless the response was already there.
  void cancel() {
    if (on_cancel) std::exchange(on_cancel, nullptr)();
  }
};
using SharedControl = std::shared_ptr<RequestControl>;

// What a server sends.
struct HttpReply {
  unsigned status = 200;
  Headers headers;
  std::vector<SharedBytes> body;  // Sent one after another.
  // If not 0, the kernel spaces the connection's packets to this rate, until its next reply.
  uint32_t bytes_per_s = 0;
};

size_t body_size(const HttpReply& reply);

HttpReply make_reply(unsigned status, std::string_view content_type, std::string_view body);

// {"error":{"code":...,"message":...}}, which is also the form of the server's own refusals.
HttpReply error_reply(unsigned status, std::string_view code, std::string_view message);

std::string percent_encode(std::string_view text);
std::string percent_decode(std::string_view text);

// How long so much of a request's body may take to arrive, beyond a server's `idle_limit`. A slower
// upload than 64 kbit/s is cut off, so that it is not cheap to hold a server's memory.
inline Duration time_for_upload(size_t bytes) { return bytes * std::chrono::microseconds(125); }

}  // namespace pledger::net
