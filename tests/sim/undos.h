#pragma once

#include <map>

#include "sim/scheduler.h"

namespace pledger::sim {

// What ends each fault that is in force. Each runs once: when it is due, or at the calm.
class Undos {
 public:
  explicit Undos(Scheduler& scheduler) : scheduler_(scheduler) {}

  void after(Duration delay, Task undo) {
    waiting_[next_id_] = std::move(undo);
    scheduler_.after(delay, [this, id = next_id_++] {
      if (auto due = waiting_.extract(id)) due.mapped()();
    });
  }

  // Oldest first, with any that they add.
  void run_all() {
    while (!waiting_.empty()) waiting_.extract(waiting_.begin()).mapped()();
  }

 private:
  Scheduler& scheduler_;
  std::map<uint64_t, Task> waiting_;
  uint64_t next_id_ = 0;
};

}  // namespace pledger::sim
