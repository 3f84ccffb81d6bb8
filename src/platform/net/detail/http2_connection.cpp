#include "net/detail/http2_connection.h"

#include "net/spare_bodies.h"

namespace pledger::net {
namespace {

// A server can state any length, so a longer body gets its room only as it arrives.
constexpr size_t kMostReservedBytes = 16 << 20;

}  // namespace

void Http2Connection::dial() {
  await_sign_of_life();
  offer_http2(options_.is_urgent);
  put_on(options_.line);
  connect(options_.server, expected_host(options_), Way::by_proxy);
}

bool Http2Connection::takes_requests() const {
  return !is_closed() && wire_.takes_requests() &&
         (!calls_.empty() || loop().now() - used_at_ < options_.idle_limit);
}

void Http2Connection::carry(OwnedCall call) {
  call->connection = this;
  call->stream = wire_.send_request(call->head, call->body != nullptr);
  call->response = {};
  call->header_bytes = 0;
  if (call->body) wire_.write(call->stream, {call->body}, true);
  calls_[call->stream] = std::move(call);
  wire_.pump();
}

// One slow answer says nothing of the connection, so it is asked whether it is still there.
void Http2Connection::give_up(Http2Wire::StreamId id) {
  cancel(id, "timeout", "no answer in time");
  if (!patience_) {
    await_sign_of_life();
    wire_.ping();
  }
  wire_.pump();
}

void Http2Connection::drop() {
  close();
  calls_.clear();
  patience_.reset();
  idleness_.call_off();
}

void Http2Connection::drop_if_idle() {
  if (!calls_.empty()) return;
  takes_requests() ? idleness_.ring_by(used_at_ + options_.idle_limit) : owner_.on_idle();
}

void Http2Connection::await_sign_of_life() {
  patience_ =
      loop().start_timer(kClientPatience, [this] { abort({"silent", "no answer in time"}); });
}

void Http2Connection::on_established() {
  if (!tls().speaks_http2()) return abort({"bad_http", "it does not speak HTTP/2"});
  if (options_.check_operator) {
    const Result<> fit = options_.check_operator(tls().peer_name(NID_organizationName));
    if (!fit) return abort({"untrusted_certificate", fit.error().message});
  }
  may_have_sent_ = true;
  await_sign_of_life();
  wire_.pump();
}

size_t Http2Connection::on_data(ByteView bytes) {
  patience_.reset();
  wire_.receive(bytes);
  wire_.pump();
  return bytes.size();
}

void Http2Connection::on_closed(const Error& reason) {
  patience_.reset();
  while (!calls_.empty()) {
    const auto& [id, call] = *calls_.begin();
    const bool sent = may_have_sent_ || call->was_sent_before;
    std::string code = sent ? "connection_lost" : "unreachable";
    if (is_about_certificate(reason) && !call->was_sent_before) code = reason.code;
    finish(id, fail_at(options_.server, std::move(code), reason.message),
           has_answered_ && call->repeatable && call->response.status == 0);
  }
}

Http2Call* Http2Connection::find(StreamId id) {
  const auto found = calls_.find(id);
  return found == calls_.end() ? nullptr : found->second.get();
}

void Http2Connection::on_header(StreamId id, std::string_view name, std::string_view value) {
  Http2Call* call = find(id);
  if (call == nullptr) return;
  call->header_bytes += add_field(call->response, name, value);
  if (call->header_bytes <= kMaxResponseHeaderBytes) return;
  cancel(id, "bad_response", header_too_large(kMaxResponseHeaderBytes).message);
}

void Http2Connection::on_body(StreamId id, ByteView piece) {
  Http2Call* call = find(id);
  if (call == nullptr) return;
  Bytes& body = call->response.body;
  if (body.empty())
    body = room_for_body(std::min(stated_length(call->response), kMostReservedBytes));
  body.insert(body.end(), piece.begin(), piece.end());
  if (const SharedControl& control = call->control) {
    control->received_bytes = body.size();
    if (control->on_growth) control->on_growth(call->response.status, body);
  }
  if (body.size() <= options_.max_body_bytes) return;
  cancel(id, "bad_response", body_too_large(options_.max_body_bytes).message);
}

void Http2Connection::on_ended(StreamId id) {
  Http2Call* call = find(id);
  if (call == nullptr) return;
  has_answered_ = true;
  if (wire_.unsent_bytes(id) > 0) wire_.cancel(id);  // It was refused early.
  finish(id, std::move(call->response).to_response(), false);
}

void Http2Connection::on_stream_closed(StreamId id, bool unseen) {
  if (find(id) == nullptr) return;
  finish(id, fail_at(options_.server, "connection_lost", "it dropped the request"), unseen);
}

void Http2Connection::cancel(StreamId id, std::string code, const std::string& why) {
  wire_.cancel(id);
  finish(id, fail_at(options_.server, std::move(code), why), false);
}

void Http2Connection::finish(StreamId id, Result<HttpResponse> outcome, bool may_resend) {
  used_at_ = loop().now();
  idleness_.ring_by(used_at_ + options_.idle_limit);
  owner_.on_finished(std::move(calls_.extract(id).mapped()), std::move(outcome), may_resend);
}

}  // namespace pledger::net
