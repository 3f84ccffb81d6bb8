#include "net/detail/server_session.h"

namespace pledger::net {
namespace {

constexpr size_t kReadBytes = 4 << 10;
constexpr Duration kHandshakeLimit = std::chrono::seconds(10);
// Closing with input unread would reset the connection, and the client could lose our reply.
constexpr Duration kLingerLimit = std::chrono::seconds(2);

unsigned status_for(const Error& error) {
  if (error.code == "header_too_large") return 431;
  if (error.code == "body_too_large") return 413;
  return error.code == "bad_http" ? 400 : 503;
}

}  // namespace

ServerSession::ServerSession(EventLoop& loop, const HttpServerOptions& options, Owner& owner,
                             bool admitted)
    : Channel(loop, options.tls, {kReadBytes, options.max_header_bytes + (64 << 10)}),
      options_(options),
      owner_(owner),
      admitted_(admitted),
      deadline_(loop.now() + std::min(kHandshakeLimit, options.idle_limit)) {}

void ServerSession::on_established() {
  client_name_ = tls().peer_name();
  client_host_ = socket().remote_host();
  if (admitted_) return await_request();
  refuse({"too_many_connections", "the server has no room for another connection; try later"});
}

void ServerSession::enter(Phase phase, Duration limit) {
  phase_ = phase;
  deadline_ = loop().now() + limit;
}

void ServerSession::await_request() {
  parser_ = HttpParser::make(HttpParser::Expect::request, options_.max_header_bytes,
                             options_.max_body_bytes);
  head_only_ = false;
  enter(Phase::reading, options_.idle_limit);
}

size_t ServerSession::on_data(ByteView bytes) {
  if (phase_ != Phase::reading) return keep_alive_ ? 0 : bytes.size();
  const Result<size_t> used = parse(bytes);
  if (!used) {
    refuse(used.error());
    return bytes.size();
  }
  if (parser_->is_done()) dispatch();
  return *used;
}

Result<size_t> ServerSession::parse(ByteView bytes) {
  size_t header_bytes = 0;
  if (!parser_->has_header()) {
    Result<size_t> used = parser_->feed(bytes);
    if (!used || !parser_->has_header() || parser_->is_done()) return used;
    PLEDGER_TRY(admit_body());
    header_bytes = *used;
  }
  const Result<size_t> used = parser_->feed(bytes.subspan(header_bytes));
  PLEDGER_TRY(used);
  if (!parser_->is_done() && !account_for_body(parser_->message.body.size())) {
    return fail("busy", "the server is receiving too much at once; try later");
  }
  return header_bytes + *used;
}

Result<> ServerSession::admit_body() {
  if (options_.body_limit) {
    PLEDGER_TRY(parser_->lower_body_limit(options_.body_limit(describe(parser_->message))));
  }
  if (find_header(parser_->message.headers, "Expect") == "100-continue") {
    send("HTTP/1.1 100 Continue\r\n\r\n");
  }
  return {};
}

// Returns whether the server is still within its limit.
bool ServerSession::account_for_body(size_t size) {
  const size_t change = size - std::exchange(body_bytes_, size);  // A fall wraps round, rightly.
  return change == 0 || (owner_.incoming_bytes() += change) <= options_.max_incoming_bytes;
}

HttpRequest ServerSession::describe(HttpMessage message) const {
  return {std::move(message.method),
          std::move(message.target),
          std::move(message.headers),
          std::move(message.body),
          client_name_,
          client_host_};
}

void ServerSession::dispatch() {
  HttpMessage message = std::move(parser_->message);
  parser_.reset();
  account_for_body(0);
  keep_alive_ = message.keep_alive;
  head_only_ = message.method == "HEAD";
  phase_ = Phase::handling;
  owner_.on_request(*this, describe(std::move(message)));
}

void ServerSession::refuse(const Error& error) {
  parser_.reset();
  account_for_body(0);
  keep_alive_ = false;
  reply(error_reply(status_for(error), error.code, error.message));
}

void ServerSession::reply(HttpReply reply) {
  size_t size = 0;
  for (const SharedBytes& piece : reply.body) size += piece->size();
  send(format_reply_head(reply.status, reply.headers, size, keep_alive_));
  if (!head_only_ && may_have_body(reply.status)) {
    for (SharedBytes& piece : reply.body) send({}, std::move(piece));
  }
  enter(Phase::replying, options_.idle_limit);
}

void ServerSession::begin_stream(unsigned status, const Headers& headers) {
  if (head_only_) keep_alive_ = false;
  send(format_reply_head(status, headers, std::nullopt, keep_alive_));
  enter(head_only_ ? Phase::replying : Phase::streaming, options_.idle_limit);
}

void ServerSession::write_chunk(std::string chunk) {
  if (phase_ != Phase::streaming) return;
  if (queued_bytes() > options_.max_stream_backlog_bytes) {
    return abort({"too_slow", "the client has fallen behind"});
  }
  if (is_drained()) enter(Phase::streaming, options_.idle_limit);
  send(std::move(chunk));
}

void ServerSession::end_stream() {
  if (phase_ != Phase::streaming) return;
  send(format_chunk({}));
  enter(Phase::replying, options_.idle_limit);
}

void ServerSession::on_written() {
  if (phase_ != Phase::replying && phase_ != Phase::streaming) return;
  if (phase_ == Phase::streaming || !is_drained()) return enter(phase_, options_.idle_limit);
  if (!keep_alive_) {
    end_sending();
    return enter(Phase::lingering, kLingerLimit);
  }
  await_request();
  offer_unused();
}

void ServerSession::close_if_overdue(Instant now) {
  const bool our_turn = phase_ == Phase::handling || (phase_ == Phase::streaming && is_drained());
  if (!our_turn && now > deadline_) abort({"idle", "the client has gone silent"});
}

void ServerSession::on_closed(const Error&) {
  gauge_->open = false;
  account_for_body(0);
  owner_.on_ended(*this);
}

}  // namespace pledger::net
