// Virtual time for a whole system, and the processes and threads that run on it.
#pragma once

#include <deque>
#include <string>

#include "sim/dice.h"

namespace pledger::sim {

class Process;

class Scheduler {
 public:
  Duration elapsed() const { return elapsed_; }
  uint64_t steps() const { return steps_; }
  const Process* running() const { return running_; }

  // For the world outside any process.
  void after(Duration delay, Task task) { add(elapsed_ + delay, nullptr, std::move(task)); }
  // Returns false if the tasks never let that much time pass.
  [[nodiscard]] bool run_for(Duration span);
  void clear() { events_.clear(); }

 private:
  friend class Process;

  struct Event {
    Duration at;
    uint64_t order;
    Process* owner;
    Task task;
  };
  static bool is_later(const Event& first, const Event& second);

  void add(Duration at, Process* owner, Task task);
  void drop_tasks_of(const Process* owner);

  Duration elapsed_{};
  uint64_t added_ = 0;
  uint64_t steps_ = 0;
  Process* running_ = nullptr;
  std::vector<Event> events_;  // A heap.
};

// One run of one program, with a clock of its own that is fast or slow and may jump. It must
// outlive the scheduler's tasks.
class Process final : public Loop {
 public:
  Process(Scheduler& scheduler, Dice& dice, std::string name);

  Instant now() const override;
  uint64_t unix_time_ms() const override;
  void post(Task task) override { at(scheduler_.elapsed(), std::move(task)); }
  void after(Duration delay, Task task) override;

  // Each task takes up to `*slowest`, and they finish in order unless it is a pool.
  Workers& add_thread(const Duration* slowest) { return add_workers(slowest, true); }
  Workers& add_pool(const Duration* slowest) { return add_workers(slowest, false); }

  const std::string& name() const { return name_; }
  void pause() { is_paused_ = true; }
  void resume();
  void jump_calendar(std::chrono::milliseconds jump) { calendar_ms_ += jump.count(); }
  // Drops every task. Not from one of them.
  void kill();

 private:
  friend class Scheduler;
  class Threads;

  Workers& add_workers(const Duration* slowest, bool in_order);
  void at(Duration elapsed, Task task);
  void run(Task task);

  Scheduler& scheduler_;
  Dice& dice_;
  std::string name_;
  Instant origin_;
  int64_t rate_per_mille_;
  int64_t calendar_ms_;
  bool is_alive_ = true;
  bool is_paused_ = false;
  std::deque<Task> backlog_;
  std::vector<std::unique_ptr<Workers>> workers_;
};

}  // namespace pledger::sim
