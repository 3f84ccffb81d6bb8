#include "net/detail/http1_connection.h"

namespace pledger::net {

Http1Connection::Http1Connection(EventLoop& loop, const HttpClientOptions& options, Owner& owner)
    : Channel(loop, options.tls, {kClientReadBytes, 2 * kMaxResponseHeaderBytes}),
      options_(options),
      owner_(owner) {}

void Http1Connection::dial() {
  begin_patience();
  connect(options_.server, expected_host(options_), Way::by_proxy);
}

void Http1Connection::begin_patience() {
  patience_ =
      loop().start_timer(kClientPatience, [this] { abort({"silent", "no answer in time"}); });
}

void Http1Connection::on_established() {
  patience_.reset();
  idle_since_ = loop().now();
  owner_.on_dialled(*this, {});
}

void Http1Connection::carry(std::unique_ptr<PendingRequest> request) {
  request_ = std::move(request);
  request_->sent = true;
  reply_begun_ = false;
  parser_ = HttpParser::make(request_->expect, kMaxResponseHeaderBytes, options_.max_body_bytes);
  send(request_->head, request_->body);
}

std::unique_ptr<PendingRequest> Http1Connection::take_request() {
  if (parser_ && !is_closed()) begin_patience();
  return std::move(request_);
}

size_t Http1Connection::on_data(ByteView bytes) {
  reply_begun_ = true;
  const Result<size_t> used =
      parser_ ? parser_->feed(bytes) : fail("bad_http", "it answered no request");
  if (!used) {
    abort({"bad_response", used.error().message});
    return bytes.size();
  }
  if (!parser_->is_done()) return *used;

  HttpMessage message = std::move(std::exchange(parser_, nullptr)->message);
  patience_.reset();
  answered_before_ = true;
  idle_since_ = loop().now();
  if (!message.keep_alive || *used < bytes.size() || queued_bytes() > 0) close();
  owner_.on_finished(*this, std::move(message).to_response());
  return bytes.size();
}

void Http1Connection::on_closed(const Error& reason) {
  std::string code = is_established() ? "connection_lost" : "unreachable";
  if (reason.code == "bad_response" || is_about_certificate(reason)) code = reason.code;
  const auto failure = fail_at(options_.server, code, reason.message);
  is_established() ? owner_.on_finished(*this, failure) : owner_.on_dialled(*this, failure);
}

}  // namespace pledger::net
