// One member's way into a pool of threads that all members share.
#pragma once

#include <condition_variable>
#include <deque>

#include "base/loop.h"

namespace pledger::host {

// Only a few of its tasks are in the pool at once, so the pool serves members in turn.
class Ration final : public Workers {
 public:
  Ration(Workers& pool, size_t at_once) : state_(std::make_shared<State>(pool, at_once)) {}
  ~Ration() override { stop(); }

  void run(Task work) override;
  bool is_idle() const;
  // Waits for the work that has begun, and drops the rest.
  void stop();

 private:
  struct State {
    Workers& pool;
    size_t turns_left = 0;
    size_t running = 0;
    bool is_stopped = false;
    std::deque<Task> waiting{};
    std::mutex mutex{};
    std::condition_variable ended{};
  };

  static void take_turn(const std::shared_ptr<State>& state);

  const std::shared_ptr<State> state_;
};

}  // namespace pledger::host
