#pragma once

#include "net/detail/server_session.h"

namespace pledger::net {

// Carries one request's answer from any thread to its session's loop.
class Exchange {
 public:
  Exchange(std::shared_ptr<EventLoop> loop, ServerSession& session, size_t max_backlog_bytes);
  Exchange(const Exchange&) = delete;
  Exchange& operator=(const Exchange&) = delete;
  ~Exchange();

 private:
  friend class Responder;
  enum class State { unanswered, streaming, answered };

  bool begin(State answer);
  void post(Callback<ServerSession&> step);

  const std::shared_ptr<EventLoop> loop_;
  const std::weak_ptr<Channel> session_;
  const std::shared_ptr<SessionGauge> gauge_;
  const size_t max_backlog_bytes_;
  std::atomic<State> state_ = State::unanswered;
};

}  // namespace pledger::net
