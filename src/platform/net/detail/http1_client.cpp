#include <algorithm>
#include <list>

#include "net/detail/http1_connection.h"

namespace pledger::net {
namespace {

// A handshake costs as much as fifty requests, so a client that dials for every waiting request, or
// hangs up at every timeout, turns a short stall into a lasting one. Here a request takes whichever
// connection is free first, few are dialled at once, and a connection outlives a timeout.
constexpr size_t kLeastDialsAtOnce = 4;

class Http1Client final : public HttpClient, Http1Connection::Owner {
 public:
  Http1Client(EventLoop& loop, HttpClientOptions options)
      : loop_(loop), options_(std::move(options)), host_(host_header(options_.server)) {}

  ~Http1Client() override {
    loop_.call([this] {
      lifetime_.reset();
      for (const Session& session : sessions_) {
        session->close();
        session->take_request();
      }
      sessions_.clear();
      waiting_.clear();
    });
  }

  void request(const HttpRequest& request, Duration timeout, HttpDone done,
               const SharedControl&) override {
    if (waiting_.size() >= options_.max_waiting) {
      return loop_.post(lifetime_->guard([this, done = std::move(done)]() mutable {
        done(fail_at(options_.server, "busy", "too many requests are waiting"));
      }));
    }
    auto pending = std::make_unique<PendingRequest>();
    pending->head = format_request_head(request, host_);
    if (!request.body.empty()) pending->body = share(request.body);
    if (request.method == "HEAD") pending->expect = HttpParser::Expect::response_to_head;
    pending->repeatable = is_repeatable(request, options_);
    pending->done = std::move(done);
    pending->timeout =
        loop_.start_timer(timeout, [this, overdue = pending.get()] { give_up(overdue); });
    waiting_.push_back(std::move(pending));
    assign_waiting();
  }

  uint64_t moved_bytes() const override { return moved_on(sessions_); }

  // A failed request's callback may destroy this client.
  void hang_up() override {
    for (const Session& session : std::vector(sessions_)) session->abort({"closed", "we hung up"});
  }

 private:
  using Session = std::shared_ptr<Http1Connection>;
  using Pending = std::unique_ptr<PendingRequest>;

  void assign_waiting() {
    while (!idle_.empty() && loop_.now() - idle_.front()->idle_since() > options_.idle_limit) {
      discard(*idle_.front());
    }
    // The most recently used, so that the pool shrinks again after a burst.
    while (!waiting_.empty() && !idle_.empty()) {
      idle_.back()->carry(take_oldest());
      idle_.pop_back();
    }
    const size_t most_dialling = std::max(kLeastDialsAtOnce, sessions_.size() / 4);
    while (dialling_ < std::min(waiting_.size(), most_dialling) && make_room()) {
      ++dialling_;
      sessions_
          .emplace_back(
              std::make_shared<Http1Connection>(loop_, options_, static_cast<Owner&>(*this)))
          ->dial();
    }
  }

  Pending take_oldest() {
    Pending oldest = std::move(waiting_.front());
    waiting_.pop_front();
    return oldest;
  }

  bool make_room() {
    if (sessions_.size() < options_.max_connections) return true;
    const auto abandoned = std::ranges::find_if(sessions_, &Http1Connection::is_abandoned);
    if (abandoned == sessions_.end()) return false;
    discard(**abandoned);
    return true;
  }

  void discard(Http1Connection& session) {
    session.close();
    std::erase(idle_, &session);
    std::erase_if(sessions_, [&](const Session& each) { return each.get() == &session; });
  }

  void on_dialled(Http1Connection& session, Result<> outcome) override {
    --dialling_;
    if (outcome) {
      idle_.push_back(&session);
      return assign_waiting();
    }
    discard(session);
    if (waiting_.empty()) return;
    if (waiting_.front()->sent) outcome.error().code = "connection_lost";  // On its first try.
    finish(take_oldest(), fail(outcome.error()));
  }

  void on_finished(Http1Connection& session, Result<HttpResponse> outcome) override {
    Pending pending = session.take_request();
    if (pending && !outcome && session.was_stale() && pending->repeatable) {
      waiting_.push_front(std::exchange(pending, nullptr));
    }
    if (session.is_closed()) {
      discard(session);
    } else {
      idle_.push_back(&session);
    }
    if (!pending) return assign_waiting();
    finish(std::move(pending), std::move(outcome));
  }

  void give_up(const PendingRequest* overdue) {
    Pending pending;
    if (const auto waiting = std::ranges::find(waiting_, overdue, &Pending::get);
        waiting != waiting_.end()) {
      pending = std::move(*waiting);
      waiting_.erase(waiting);
    } else {
      pending = (*std::ranges::find(sessions_, overdue, &Http1Connection::request))->take_request();
    }
    finish(std::move(pending), fail_at(options_.server, "timeout", "no answer in time"));
  }

  void finish(Pending pending, Result<HttpResponse> outcome) {
    HttpDone done = std::move(pending->done);
    pending.reset();
    assign_waiting();
    done(std::move(outcome));
  }

  EventLoop& loop_;
  const HttpClientOptions options_;
  const std::string host_;
  std::vector<Session> sessions_;
  std::vector<Http1Connection*> idle_;
  size_t dialling_ = 0;
  std::list<Pending> waiting_;
  std::optional<Lifetime> lifetime_{std::in_place};
};

}  // namespace

std::unique_ptr<HttpClient> open_http1_client(EventLoop& loop, HttpClientOptions options) {
  return std::make_unique<Http1Client>(loop, std::move(options));
}

}  // namespace pledger::net
