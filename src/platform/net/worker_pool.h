#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "base/loop.h"
#include "net/priority.h"

namespace pledger::net {

// Threads that take work in the order given. The callers bound how much of it is waiting.
class WorkerPool final : public Workers {
 public:
  WorkerPool(const std::string& thread_name, unsigned threads,
             Priority priority = Priority::normal);
  ~WorkerPool() override;

  void run(Task work) override;

  // Waits for the work that has begun, and drops the rest.
  void stop();

 private:
  Task take();

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Task> waiting_;
  bool stopped_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace pledger::net
