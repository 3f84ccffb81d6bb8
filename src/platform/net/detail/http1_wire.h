// HTTP/1.1 messages to and from bytes, with no I/O.
#pragma once

#include "net/detail/http_message.h"

namespace pledger::net {

// Reads one message. Errors: `header_too_large`, `body_too_large` and `bad_http`.
class HttpParser {
 public:
  enum class Expect { request, response, response_to_head };

  static std::unique_ptr<HttpParser> make(Expect expect, size_t max_header_bytes,
                                          size_t max_body_bytes);
  virtual ~HttpParser() = default;

  // Returns how many bytes it used. The caller offers the rest again, with more behind them.
  virtual Result<size_t> feed(ByteView bytes) = 0;
  // Once the header has come, where `feed` pauses in a request.
  virtual Result<> lower_body_limit(size_t max_body_bytes) = 0;
  virtual bool has_header() const = 0;
  virtual bool is_done() const = 0;

  HttpMessage message;
};

std::string format_request_head(const HttpRequest& request, std::string_view host);

// With no `body_bytes`, the body follows in chunks.
std::string format_reply_head(unsigned status, const Headers& headers,
                              std::optional<size_t> body_bytes, bool keep_alive);

// An empty chunk ends the body.
std::string format_chunk_head(size_t size);

}  // namespace pledger::net
