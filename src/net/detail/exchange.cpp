#include "net/detail/exchange.h"

namespace pledger::net {

Exchange::Exchange(std::shared_ptr<EventLoop> loop, ServerSession& session,
                   size_t max_backlog_bytes)
    : loop_(std::move(loop)),
      session_(session.weak_from_this()),
      gauge_(session.gauge()),
      max_backlog_bytes_(max_backlog_bytes) {}

Exchange::~Exchange() {
  if (state_ == State::streaming) post([](ServerSession& session) { session.end_stream(); });
  if (state_ != State::unanswered) return;
  post([](ServerSession& session) {
    session.reply(error_reply(500, "no_answer", "the server dropped this request; send it again"));
  });
}

bool Exchange::begin(State answer) {
  State expected = State::unanswered;
  return state_.compare_exchange_strong(expected, answer);
}

void Exchange::post(Callback<ServerSession&> step) {
  if (!gauge_->open) return;
  loop_->post([weak = session_, step = std::move(step)]() mutable {
    const auto session = weak.lock();
    if (session && !session->is_closed()) step(static_cast<ServerSession&>(*session));
  });
}

void Responder::send(HttpReply reply) const {
  if (!exchange_->begin(Exchange::State::answered)) return;
  exchange_->post([reply = std::move(reply)](ServerSession& session) mutable {
    session.reply(std::move(reply));
  });
}

void Responder::begin_stream(unsigned status, Headers headers) const {
  if (!exchange_->begin(Exchange::State::streaming)) return;
  exchange_->post([status, headers = std::move(headers)](ServerSession& session) {
    session.begin_stream(status, headers);
  });
}

bool Responder::write(std::string_view chunk) const {
  if (exchange_->state_ != Exchange::State::streaming || !is_open()) return false;
  if (chunk.empty()) return true;
  SessionGauge& gauge = *exchange_->gauge_;
  if (gauge.posted_bytes.fetch_add(chunk.size()) > exchange_->max_backlog_bytes_) {
    exchange_->post([](ServerSession& session) { session.abort({"too_slow", "it fell behind"}); });
    gauge.open = false;
    return false;
  }
  exchange_->post(
      [size = chunk.size(), framed = format_chunk(chunk)](ServerSession& session) mutable {
        session.gauge()->posted_bytes -= size;
        session.write_chunk(std::move(framed));
      });
  return true;
}

bool Responder::is_open() const {
  return exchange_->gauge_->open && exchange_->state_ != Exchange::State::answered;
}

}  // namespace pledger::net
