#include "net/detail/client_session.h"

#include <fmt/format.h>

namespace pledger::net {
namespace {

constexpr size_t kReadBytes = 2 << 10;
constexpr size_t kMaxHeaderBytes = 64 << 10;
// For a handshake, or for a reply that nobody wants any more.
constexpr Duration kPatience = std::chrono::seconds(5);

}  // namespace

ClientSession::ClientSession(EventLoop& loop, const HttpClientOptions& options, Owner& owner)
    : Channel(loop, options.tls, {kReadBytes, 2 * kMaxHeaderBytes}),
      options_(options),
      owner_(owner) {}

void ClientSession::dial() {
  begin_patience();
  connect(options_.server, options_.tls.accepts_any_host() ? "" : options_.server.host);
}

void ClientSession::begin_patience() {
  patience_.emplace(loop()).start(kPatience, [this] { abort({"silent", "no answer in time"}); });
}

void ClientSession::on_established() {
  patience_.reset();
  idle_since_ = loop().now();
  owner_.on_dialled(*this, {});
}

void ClientSession::carry(std::unique_ptr<PendingRequest> request) {
  request_ = std::move(request);
  request_->sent = true;
  reply_begun_ = false;
  parser_ = HttpParser::make(request_->expect, kMaxHeaderBytes, options_.max_body_bytes);
  send(request_->head, request_->body);
}

std::unique_ptr<PendingRequest> ClientSession::take_request() {
  if (parser_ && !is_closed()) begin_patience();
  return std::move(request_);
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

  HttpMessage message = std::move(std::exchange(parser_, nullptr)->message);
  patience_.reset();
  answered_before_ = true;
  idle_since_ = loop().now();
  if (!message.keep_alive || *used < bytes.size() || queued_bytes() > 0) close();
  owner_.on_finished(
      *this, HttpResponse{message.status, std::move(message.headers), std::move(message.body)});
  return bytes.size();
}

void ClientSession::on_closed(const Error& reason) {
  const std::string message = fmt::format("{}: {}", to_string(options_.server), reason.message);
  if (!is_established()) return owner_.on_dialled(*this, fail("unreachable", message));
  owner_.on_finished(
      *this, fail(reason.code == "bad_response" ? reason.code : "connection_lost", message));
}

}  // namespace pledger::net
