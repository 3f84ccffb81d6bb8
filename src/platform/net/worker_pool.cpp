#include "net/worker_pool.h"

#include "net/detail/thread_name.h"

namespace pledger::net {

WorkerPool::WorkerPool(const std::string& thread_name, unsigned threads, Priority priority) {
  for (unsigned count = 0; count < std::max(threads, 1U); ++count) {
    threads_.emplace_back([this, thread_name, priority] {
      name_this_thread(thread_name);
      lower_this_thread_to(priority);
      while (Task work = take()) work();
    });
  }
}

WorkerPool::~WorkerPool() { stop(); }

void WorkerPool::run(Task work) {
  {
    const std::lock_guard lock(mutex_);
    if (stopped_) return;
    waiting_.push_back(std::move(work));
  }
  changed_.notify_one();
}

void WorkerPool::stop() {
  std::deque<Task> dropped;  // Destroyed outside the lock.
  {
    const std::lock_guard lock(mutex_);
    stopped_ = true;
    dropped.swap(waiting_);
  }
  changed_.notify_all();
  for (std::thread& thread : threads_) thread.join();
  threads_.clear();
}

Task WorkerPool::take() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return stopped_ || !waiting_.empty(); });
  if (stopped_) return nullptr;
  Task work = std::move(waiting_.front());
  waiting_.pop_front();
  return work;
}

}  // namespace pledger::net
