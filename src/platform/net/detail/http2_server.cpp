#include <algorithm>

#include "net/detail/http2_wire.h"
#include "net/detail/server_session.h"

namespace pledger::net {
namespace {

class Http2Server final : public ServerProtocol, Http2Wire::Observer {
 public:
  explicit Http2Server(ServerSession& session)
      : session_(session),
        wire_(Http2Wire::End::server, session, *this),
        idle_deadline_(session.keep_alive_deadline()) {}

  size_t on_data(ByteView bytes) override {
    wire_.receive(bytes);
    wire_.pump();
    return bytes.size();
  }

  void on_written() override {
    write_deadline_ = session_.idle_deadline();
    wire_.pump();
  }

  void on_closed() override {
    while (!requests_.empty()) on_stream_closed(requests_.begin()->first, false);
  }

  // A relay's connection carries every member's calls, so one that trickles in ends alone.
  bool expire(Instant now) override {
    if (requests_.empty()) return now > idle_deadline_;
    std::vector<RequestId> trickling;
    for (const auto& [id, request] : requests_) {
      if (now <= request.deadline) continue;
      if (!request.has_ended) trickling.push_back(id);
      if (request.has_ended && now > write_deadline_ && wire_.unsent_bytes(id) > 0) return true;
    }
    for (const RequestId id : trickling) {
      wire_.cancel(id);
      on_stream_closed(id, false);
    }
    wire_.pump();
    return false;
  }

  void reply(RequestId id, HttpReply reply) override {
    submit(id, std::move(reply));
    wire_.pump();
  }

  void begin_stream(RequestId id, unsigned status, const Headers& headers) override {
    send_head(id, status, headers);
    wire_.pump();
  }

  void write_chunk(RequestId id, SharedBytes chunk) override {
    if (wire_.unsent_bytes(id) > session_.options().max_stream_backlog_bytes)
      return session_.cut_off();
    write(id, {std::move(chunk)}, false);
    wire_.pump();
  }

  void end_stream(RequestId id) override {
    write(id, {}, true);
    wire_.pump();
  }

 private:
  struct Request {
    Instant deadline;
    std::optional<HttpMessage> incoming{std::in_place};  // Until it is dispatched or refused.
    size_t header_bytes = 0;
    size_t body_limit = 0;
    size_t counted_bytes = 0;
    bool has_ended = false;
    bool head_only = false;
    bool sends_body = false;
    std::shared_ptr<RequestGauge> gauge = std::make_shared<RequestGauge>();
  };

  Request* find(RequestId id) {
    const auto found = requests_.find(id);
    return found == requests_.end() ? nullptr : &found->second;
  }

  Request* find_incoming(RequestId id) {
    Request* request = find(id);
    return request != nullptr && request->incoming ? request : nullptr;
  }

  void on_begun(RequestId id) override {
    requests_.emplace(id, Request{session_.idle_deadline()});
    refuse_unless(id, session_.check_admitted());
  }

  void on_header(RequestId id, std::string_view name, std::string_view value) override {
    Request* request = find_incoming(id);
    if (request == nullptr) return;
    request->header_bytes += add_field(*request->incoming, name, value);
    const size_t limit = session_.options().max_header_bytes;
    if (request->header_bytes > limit) refuse_unless(id, fail(header_too_large(limit)));
  }

  void on_head_ended(RequestId id) override {
    Request* request = find_incoming(id);
    if (request == nullptr) return;
    if (auto refusal = session_.screen(*request->incoming)) return refuse(id, *std::move(refusal));
    request->body_limit = session_.body_limit(*request->incoming);
    refuse_unless(id, check_size(*request, stated_length(*request->incoming)));
  }

  void on_body(RequestId id, ByteView piece) override {
    Request* request = find_incoming(id);
    if (request == nullptr) return;
    request->deadline = session_.extended(request->deadline, piece.size());
    Bytes& body = request->incoming->body;
    body.insert(body.end(), piece.begin(), piece.end());
    refuse_unless(id, check_size(*request, body.size()));
  }

  // One connection can leave thousands of requests unfinished, so their headers count too.
  Result<> check_size(Request& request, size_t least_body_bytes) {
    if (least_body_bytes > request.body_limit) return fail(body_too_large(request.body_limit));
    return session_.count_body(request.counted_bytes,
                               request.header_bytes + request.incoming->body.size());
  }

  void on_ended(RequestId id) override {
    Request* request = find(id);
    if (request == nullptr) return;
    request->has_ended = true;
    if (request->incoming) session_.dispatch(id, request->gauge, take_message(*request));
  }

  void on_stream_closed(RequestId id, bool) override {
    Request* request = find(id);
    if (request == nullptr) return;
    request->gauge->open = false;
    session_.count_body(request->counted_bytes, 0);
    requests_.erase(id);
    idle_deadline_ = session_.keep_alive_deadline();
  }

  HttpMessage take_message(Request& request) {
    session_.count_body(request.counted_bytes, 0);
    request.head_only = request.incoming->method == "HEAD";
    return *std::exchange(request.incoming, std::nullopt);
  }

  void refuse_unless(RequestId id, const Result<>& allowed) {
    if (!allowed) refuse(id, ServerSession::refusal_for(allowed.error()));
  }

  void refuse(RequestId id, HttpReply refusal) {
    take_message(*find(id));
    submit(id, std::move(refusal));
  }

  void submit(RequestId id, HttpReply reply) {
    if (may_have_body(reply.status))
      reply.headers.emplace_back("content-length", std::to_string(body_size(reply)));
    send_head(id, reply.status, std::move(reply.headers));
    write(id, std::move(reply.body), true);
  }

  void send_head(RequestId id, unsigned status, Headers headers) {
    Request* request = find(id);
    if (request == nullptr) return;
    request->sends_body = !request->head_only && may_have_body(status);
    headers.emplace(headers.begin(), ":status", std::to_string(status));
    wire_.send_reply(id, std::move(headers), request->sends_body);
  }

  void write(RequestId id, std::vector<SharedBytes> pieces, bool is_last) {
    Request* request = find(id);
    if (request == nullptr || !request->sends_body) return;
    if (wire_.unsent_bytes(id) == 0) request->deadline = session_.idle_deadline();
    wire_.write(id, std::move(pieces), is_last);
  }

  ServerSession& session_;
  Http2Wire wire_;
  std::map<RequestId, Request> requests_;
  Instant idle_deadline_;
  Instant write_deadline_;
};

}  // namespace

std::unique_ptr<ServerProtocol> serve_http2(ServerSession& session) {
  return std::make_unique<Http2Server>(session);
}

}  // namespace pledger::net
