#pragma once

#include <list>

#include "base/loop.h"

namespace pledger::testing {

// The threads of one run of one program, on another loop's time. Its tasks wait while it is
// paused, and die with it.
class VirtualProcess : public Loop, public Workers {
 public:
  explicit VirtualProcess(Loop& world) : world_(world) {}

  Instant now() const override { return world_.now(); }
  uint64_t unix_time_ms() const override { return world_.unix_time_ms() + calendar_error_ms_; }
  void post(Task task) final { after_in_world({}, std::move(task)); }
  void run(Task work) final { post(std::move(work)); }
  void after(Duration delay, Task task) override { after_in_world(delay, std::move(task)); }

  void set_calendar_error(std::chrono::milliseconds error) { calendar_error_ms_ = error.count(); }
  void pause() { is_paused_ = true; }
  void resume() {
    is_paused_ = false;
    for (Task& task : std::exchange(backlog_, {})) execute(task);
  }
  // Drops every task, and takes no more. Not from one of them.
  virtual void kill() {
    is_alive_ = false;
    backlog_.clear();
    waiting_.clear();
  }

 protected:
  void after_in_world(Duration delay, Task task) {
    if (!is_alive_) return;
    const auto waiting = waiting_.insert(waiting_.end(), std::move(task));
    world_.after(delay, lifetime_.guard([this, waiting] {
      if (!is_alive_) return;
      Task due = std::move(*waiting);
      waiting_.erase(waiting);
      is_paused_ ? backlog_.push_back(std::move(due)) : execute(due);
    }));
  }
  virtual void execute(Task& task) { task(); }

 private:
  Loop& world_;
  int64_t calendar_error_ms_ = 0;
  bool is_alive_ = true;
  bool is_paused_ = false;
  std::list<Task> waiting_;
  std::list<Task> backlog_;
  Lifetime lifetime_;
};

}  // namespace pledger::testing
