#pragma once

#include "net/event_loop.h"

namespace pledger::net {

// Unlike Loop::after, it costs nothing more once cancelled. Starting it again or destroying it
// cancels it. Use it only on its loop.
class Timer {
 public:
  explicit Timer(EventLoop& loop);
  ~Timer();

  void start(Duration delay, Task task);

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace pledger::net
