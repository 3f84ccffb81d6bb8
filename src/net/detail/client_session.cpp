#include "net/detail/client_session.h"

#include <fmt/format.h>

namespace pledger::net {
namespace {

constexpr size_t kReadBytes = 2 << 10;
constexpr size_t kMaxHeaderBytes = 64 << 10;

}  // namespace

ClientSession::ClientSession(EventLoop& loop, const HttpClientOptions& options, Owner& owner)
    : Channel(loop, options.tls, {kReadBytes, 2 * kMaxHeaderBytes}),
      options_(options),
      owner_(owner) {}

void ClientSession::carry(std::unique_ptr<PendingRequest> request) {
  request_ = std::move(request);
  reply_begun_ = false;
  if (is_established()) send_request();
}

std::unique_ptr<PendingRequest> ClientSession::take_request() {
  parser_.reset();
  idle_since_ = loop().now();
  return std::move(request_);
}

void ClientSession::on_established() { send_request(); }

void ClientSession::send_request() {
  parser_ = HttpParser::make(request_->expect, kMaxHeaderBytes, options_.max_body_bytes);
  request_->sent = true;
  send(request_->head, request_->body);
}

size_t ClientSession::on_data(ByteView bytes) {
  reply_begun_ = true;
  const Result<size_t> used =
      parser_ ? parser_->feed(bytes) : fail("bad_http", "it answered no request");
  if (!used) {
    abort({"bad_response", used.error().message});
    return bytes.size();
  }
  if (!parser_->is_done()) return *used;

  HttpMessage message = std::move(parser_->message);
  answered_before_ = true;
  if (!message.keep_alive || *used < bytes.size() || queued_bytes() > 0) close();
  owner_.on_finished(
      *this, HttpResponse{message.status, std::move(message.headers), std::move(message.body)});
  return bytes.size();
}

void ClientSession::on_closed(const Error& reason) {
  std::string code = request_ && request_->sent ? "connection_lost" : "unreachable";
  if (reason.code == "bad_response") code = reason.code;
  owner_.on_finished(*this,
                     fail(code, fmt::format("{}: {}", to_string(options_.server), reason.message)));
}

}  // namespace pledger::net
