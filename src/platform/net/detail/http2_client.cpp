#include "net/detail/http2_connection.h"

namespace pledger::net {
namespace {

class Http2Client final : public HttpClient, Http2Connection::Owner {
 public:
  Http2Client(EventLoop& loop, HttpClientOptions options)
      : loop_(loop), options_(std::move(options)) {}

  ~Http2Client() override {
    loop_.call([this] {
      lifetime_.reset();
      for (const auto& connection : connections_) connection->drop();
      connections_.clear();
    });
  }

  void request(const HttpRequest& request, Duration timeout, HttpDone done,
               const SharedControl& control) override {
    auto call = std::make_unique<Http2Call>();
    call->done = std::move(done);
    if (++open_calls_ > options_.max_waiting) {
      return on_finished(std::move(call),
                         fail_at(options_.server, "busy", "too many requests are waiting"), false);
    }
    call->head = head_of(request);
    if (!request.body.empty()) call->body = share(request.body);
    call->repeatable = is_repeatable(request, options_);
    const auto give_up = [unwanted = call.get()] {
      unwanted->is_overdue = true;
      if (unwanted->connection != nullptr) unwanted->connection->give_up(unwanted->stream);
    };
    call->timeout = loop_.start_timer(timeout, give_up);
    call->control = control;
    if (control) control->on_cancel = give_up;
    connection().carry(std::move(call));
  }

  uint64_t moved_bytes() const override { return moved_on(connections_); }

  void hang_up() override {
    for (const auto& connection : connections_) connection->abort({"closed", "we hung up"});
  }

 private:
  Headers head_of(const HttpRequest& request) const {
    Headers head;
    head.reserve(5 + request.headers.size());
    head.emplace_back(":method", request.method);
    head.emplace_back(":scheme", "https");
    // A caller may name another of the server's hosts.
    head.emplace_back(":authority", find_header(request.headers, "Host").value_or(authority_));
    head.emplace_back(":path", request.target);
    if (request.method != "GET" || !request.body.empty()) {
      head.emplace_back("content-length", std::to_string(request.body.size()));
    }
    head.insert(head.end(), request.headers.begin(), request.headers.end());
    return head;
  }

  // One that the server is closing stays until its calls have ended.
  Http2Connection& connection() {
    if (!connections_.empty() && connections_.back()->takes_requests()) return *connections_.back();
    drop_spent();
    connections_.push_back(
        std::make_shared<Http2Connection>(loop_, options_, static_cast<Owner&>(*this)));
    connections_.back()->dial();
    return *connections_.back();
  }

  void drop_spent() {
    std::erase_if(connections_, [](const auto& old) {
      if (!old->has_calls() && !old->takes_requests()) old->drop();
      return old->is_closed();
    });
  }

  void on_idle() override {
    loop_.post(lifetime_->guard([this] { drop_spent(); }));
  }

  // In a task of its own, since a callback may make requests or destroy this client.
  void on_finished(OwnedCall call, Result<HttpResponse> outcome, bool may_resend) override {
    call->connection = nullptr;
    loop_.post(lifetime_->guard(
        [this, call = std::move(call), outcome = std::move(outcome), may_resend]() mutable {
          if (may_resend && !call->is_overdue && !std::exchange(call->was_sent_before, true)) {
            return connection().carry(std::move(call));
          }
          --open_calls_;
          call->done(std::move(outcome));
        }));
  }

  EventLoop& loop_;
  const HttpClientOptions options_;
  const std::string authority_ = host_header(options_.server);
  std::vector<std::shared_ptr<Http2Connection>> connections_;
  size_t open_calls_ = 0;
  std::optional<Lifetime> lifetime_{std::in_place};
};

}  // namespace

std::unique_ptr<HttpClient> open_http2_client(EventLoop& loop, HttpClientOptions options) {
  return std::make_unique<Http2Client>(loop, std::move(options));
}

}  // namespace pledger::net
