#pragma once

#include "net/event_loop.h"

namespace pledger::bench {

// A loop that also does the slow work, for a job that has nothing else to keep prompt.
class OneThread final : public Workers {
 public:
  explicit OneThread(const std::string& name) : loop(name) {}
  void run(Task work) override { loop.post(std::move(work)); }

  net::EventLoop loop;
};

}  // namespace pledger::bench
