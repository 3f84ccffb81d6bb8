#include "net/detail/exchange.h"

namespace pledger::net {

Exchange::Exchange(std::shared_ptr<EventLoop> loop, ServerSession& session, RequestId id,
                   std::shared_ptr<RequestGauge> gauge)
    : loop_(std::move(loop)),
      session_(session.weak_from_this()),
      id_(id),
      gauge_(std::move(gauge)),
      max_backlog_bytes_(session.options().max_stream_backlog_bytes) {}

Exchange::~Exchange() {
  if (state_ == State::streaming) {
    end_stream();
  } else if (state_ == State::unanswered) {
    reply(error_reply(500, "no_answer", "the server dropped this request; send it again"));
  }
}

bool Exchange::begin(State answer) {
  State expected = State::unanswered;
  return state_.compare_exchange_strong(expected, answer);
}

void Exchange::post(Callback<ServerSession&, RequestId> step) {
  if (!gauge_->open) return;
  loop_->post([weak = session_, id = id_, step = std::move(step)]() mutable {
    const auto session = weak.lock();
    if (session && !session->is_closed()) step(static_cast<ServerSession&>(*session), id);
  });
}

void Exchange::reply(HttpReply reply) {
  post([reply = std::move(reply)](ServerSession& session, RequestId id) mutable {
    session.limit_rate(reply.bytes_per_s);
    session.protocol().reply(id, std::move(reply));
  });
}

void Exchange::end_stream() {
  post([](ServerSession& session, RequestId id) { session.protocol().end_stream(id); });
}

void Responder::send(HttpReply reply) const {
  if (exchange_->begin(Exchange::State::answered)) exchange_->reply(std::move(reply));
}

void Responder::begin_stream(unsigned status, Headers headers) const {
  if (!exchange_->begin(Exchange::State::streaming)) return;
  exchange_->post([status, headers = std::move(headers)](ServerSession& session, RequestId id) {
    session.protocol().begin_stream(id, status, headers);
  });
}

bool Responder::write(SharedBytes chunk) const {
  if (exchange_->state_ != Exchange::State::streaming || !is_open()) return false;
  if (chunk->empty()) return true;
  const std::shared_ptr<RequestGauge>& gauge = exchange_->gauge_;
  if (gauge->posted_bytes.fetch_add(chunk->size()) > exchange_->max_backlog_bytes_) {
    cut_off();
    return false;
  }
  exchange_->post([gauge, chunk = std::move(chunk)](ServerSession& session, RequestId id) {
    gauge->posted_bytes -= chunk->size();
    session.protocol().write_chunk(id, chunk);
  });
  return true;
}

void Responder::end_stream() const {
  Exchange::State expected = Exchange::State::streaming;
  if (exchange_->state_.compare_exchange_strong(expected, Exchange::State::answered))
    exchange_->end_stream();
}

void Responder::cut_off() const {
  exchange_->post([](ServerSession& session, RequestId) { session.cut_off(); });
  exchange_->gauge_->open = false;
}

const Loop* Responder::sender() const { return exchange_->loop_.get(); }

bool Responder::is_open() const {
  return exchange_->gauge_->open && exchange_->state_ != Exchange::State::answered;
}

}  // namespace pledger::net
