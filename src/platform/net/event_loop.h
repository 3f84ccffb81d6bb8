#pragma once

#include <string>
#include <thread>

#include "base/loop.h"

namespace pledger::net {

struct Reactor;

// A Loop on its own thread, which also serves the sockets of the objects made on it. It must
// outlive those objects. `after` and `now`, like `post`, may be called from any thread.
class EventLoop final : public Loop {
 public:
  // With a `rest`, the loop sleeps that long whenever it runs out of work. Events then wait, and
  // are handled together, which costs less than being woken for each.
  explicit EventLoop(const std::string& thread_name, Duration rest = {});
  ~EventLoop() override;

  Instant now() const override;
  uint64_t unix_time_ms() const override;
  void post(Task task) override;
  void after(Duration delay, Task task) override;
  Timer start_timer(Duration delay, Task task) override;
  Duration lag() const override;

  // Runs `task` as a task of this loop and waits for it. On the loop's own thread, or once the
  // loop has stopped, it runs at once.
  void call(Task task);

  // Waits for the running task. No other task runs afterwards, so stopping every loop and pool
  // first makes it safe to destroy what their tasks refer to. Not from this loop's own thread.
  void stop();

  Reactor& reactor() { return *reactor_; }

 private:
  void run(Duration rest);

  std::unique_ptr<Reactor> reactor_;
  std::thread thread_;
};

}  // namespace pledger::net
