#pragma once

#include "net/detail/server_session.h"

namespace pledger::net {

// Carries one request's answer from any thread to its session's loop.
class Exchange {
 public:
  Exchange(std::shared_ptr<EventLoop> loop, ServerSession& session, RequestId id,
           std::shared_ptr<RequestGauge> gauge);
  Exchange(const Exchange&) = delete;
  Exchange& operator=(const Exchange&) = delete;
  ~Exchange();

 private:
  friend class Responder;
  enum class State { unanswered, streaming, answered };

  bool begin(State answer);
  void reply(HttpReply reply);
  void end_stream();
  void post(Callback<ServerSession&, RequestId> step);

  const std::shared_ptr<EventLoop> loop_;
  const std::weak_ptr<Channel> session_;
  const RequestId id_;
  const std::shared_ptr<RequestGauge> gauge_;
  const size_t max_backlog_bytes_;
  std::atomic<State> state_ = State::unanswered;
};

}  // namespace pledger::net
