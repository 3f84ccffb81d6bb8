#include "net/detail/http1_wire.h"

#include <fmt/format.h>

#include <boost/beast/http/basic_parser.hpp>
#include <boost/beast/http/status.hpp>

namespace pledger::net {
namespace {

namespace http = boost::beast::http;
using boost::beast::error_code;
using Text = boost::beast::string_view;

template <bool kIsRequest>
class BeastParser final : public HttpParser, http::basic_parser<kIsRequest> {
  using Base = http::basic_parser<kIsRequest>;

 public:
  BeastParser(size_t max_header_bytes, size_t max_body_bytes, bool skip_body)
      : max_header_bytes_(max_header_bytes), max_body_bytes_(max_body_bytes) {
    Base::header_limit(static_cast<uint32_t>(max_header_bytes));
    Base::body_limit(max_body_bytes);
    Base::skip(skip_body);
  }

  Result<size_t> feed(ByteView bytes) override {
    size_t used = 0;
    error_code error;
    while (!error && used < bytes.size() && !is_done()) {
      const bool in_header = !has_header();
      const size_t size =
          Base::put(boost::asio::buffer(bytes.data() + used, bytes.size() - used), error);
      used += size;
      // Beast's own limit counts only what one call sees.
      if (in_header) header_bytes_ += size;
      if (header_bytes_ > max_header_bytes_) error = http::error::header_limit;
      if (kIsRequest && in_header && has_header()) break;
    }
    if (error && error != http::error::need_more) return fail(describe(error));
    if (is_done()) message.keep_alive = Base::keep_alive();
    return used;
  }

  Result<> lower_body_limit(size_t max_body_bytes) override {
    max_body_bytes_ = std::min(max_body_bytes_, max_body_bytes);
    Base::body_limit(max_body_bytes_);
    if (Base::content_length().value_or(0) <= max_body_bytes_) return {};
    return fail(describe(http::error::body_limit));
  }

  bool has_header() const override { return Base::is_header_done(); }
  bool is_done() const override { return Base::is_done(); }

 private:
  Error describe(error_code error) const {
    if (error == http::error::header_limit) return header_too_large(max_header_bytes_);
    if (error == http::error::body_limit) return body_too_large(max_body_bytes_);
    return {"bad_http", "this is not HTTP/1.1: " + error.message()};
  }

  size_t append(Text piece) {
    const ByteView bytes = as_bytes({piece.data(), piece.size()});
    message.body.insert(message.body.end(), bytes.begin(), bytes.end());
    return bytes.size();
  }

  void on_request_impl(http::verb, Text method, Text target, int, error_code&) override {
    message.method = method;
    message.target = target;
  }
  void on_response_impl(int status, Text, int, error_code&) override { message.status = status; }
  void on_field_impl(http::field, Text name, Text value, error_code&) override {
    // Trailers are dropped: they would let a body add headers past their limit.
    if (!has_header()) message.headers.emplace_back(name, value);
  }
  void on_body_init_impl(const boost::optional<uint64_t>& size, error_code&) override {
    constexpr uint64_t kMostReserved = 64 << 10;  // The sender has shown nothing but a number.
    message.body.reserve(std::min(size.value_or(0), kMostReserved));
  }
  size_t on_body_impl(Text piece, error_code&) override { return append(piece); }
  size_t on_chunk_body_impl(uint64_t, Text piece, error_code&) override { return append(piece); }
  void on_header_impl(error_code&) override {}
  void on_chunk_header_impl(uint64_t, Text, error_code&) override {}
  void on_finish_impl(error_code&) override {}

  const size_t max_header_bytes_;
  size_t max_body_bytes_;
  size_t header_bytes_ = 0;
};

void append_line(std::string& head, std::initializer_list<std::string_view> parts) {
  for (const std::string_view part : parts) {
    for (const char letter : part) head += breaks_line(letter) ? ' ' : letter;
  }
  head += "\r\n";
}

std::string finish_head(std::string head, const Headers& headers) {
  for (const auto& [name, value] : headers) append_line(head, {name, ": ", value});
  return head += "\r\n";
}

}  // namespace

std::unique_ptr<HttpParser> HttpParser::make(Expect expect, size_t max_header_bytes,
                                             size_t max_body_bytes) {
  if (expect == Expect::request) {
    return std::make_unique<BeastParser<true>>(max_header_bytes, max_body_bytes, false);
  }
  return std::make_unique<BeastParser<false>>(max_header_bytes, max_body_bytes,
                                              expect == Expect::response_to_head);
}

std::string format_request_head(const HttpRequest& request, std::string_view host) {
  std::string head;
  append_line(head, {request.method, " ", request.target, " HTTP/1.1"});
  append_line(head, {"Host: ", host});
  if (request.method != "GET" || !request.body.empty()) {
    append_line(head, {"Content-Length: ", std::to_string(request.body.size())});
  }
  return finish_head(std::move(head), request.headers);
}

std::string format_reply_head(unsigned status, const Headers& headers,
                              std::optional<size_t> body_bytes, bool keep_alive) {
  const Text reason = http::obsolete_reason(http::int_to_status(status));
  std::string head;
  append_line(head, {"HTTP/1.1 ", std::to_string(status), " ", {reason.data(), reason.size()}});
  if (!body_bytes) {
    append_line(head, {"Transfer-Encoding: chunked"});
  } else if (may_have_body(status)) {
    append_line(head, {"Content-Length: ", std::to_string(*body_bytes)});
  }
  if (!keep_alive) append_line(head, {"Connection: close"});
  return finish_head(std::move(head), headers);
}

std::string format_chunk_head(size_t size) { return fmt::format("{:x}\r\n", size); }

}  // namespace pledger::net
