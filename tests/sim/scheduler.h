// Virtual time for a whole system, and the processes and threads that run on it.
#pragma once

#include <string>

#include "sim/dice.h"
#include "testing/virtual_loop.h"
#include "testing/virtual_process.h"

namespace pledger::sim {

class Process;

// A clock that is not called wrong is ahead by less than this.
inline constexpr uint64_t kUsualClockErrorMs = 60'000;

class Scheduler {
 public:
  Duration elapsed() const { return loop_.now().time_since_epoch(); }
  uint64_t unix_time_ms() const { return loop_.unix_time_ms(); }
  uint64_t steps() const { return steps_; }
  const Process* running() const { return running_; }

  // For the world outside any process.
  void after(Duration delay, Task task) { loop_.after(delay, std::move(task)); }
  // Returns false if the tasks never let that much time pass.
  [[nodiscard]] bool run_for(Duration span);
  void clear() { loop_.clear(); }

 private:
  friend class Process;

  testing::VirtualLoop loop_;
  uint64_t steps_ = 0;
  Process* running_ = nullptr;
};

// A process with a clock of its own that is fast or slow and may jump, and threads that take time.
class Process final : public testing::VirtualProcess {
 public:
  enum class Uses : uint8_t { no_disk, disk };

  Process(Scheduler& scheduler, Dice& dice, std::string name);

  Instant now() const override;
  uint64_t unix_time_ms() const override;
  void after(Duration delay, Task task) override;

  // Each task takes up to `*slowest`, and they finish in order unless it is a pool.
  Workers& add_thread(const Duration* slowest, Uses uses = Uses::no_disk) {
    return add_workers(slowest, true, uses);
  }
  Workers& add_pool(const Duration* slowest, Uses uses = Uses::no_disk) {
    return add_workers(slowest, false, uses);
  }

  // Meanwhile no task of a thread that uses the disk finishes. The other threads go on.
  void set_disk_hung(bool is_hung);
  void kill() override;

  const std::string& name() const { return name_; }

 private:
  class Threads;

  Workers& add_workers(const Duration* slowest, bool in_order, Uses uses);
  void use_disk(Task work);
  void at(Duration elapsed, Task task);
  void execute(Task& task) override;

  Scheduler& scheduler_;
  Dice& dice_;
  std::string name_;
  Instant origin_;
  int64_t rate_per_mille_;
  int64_t usual_error_ms_;
  std::vector<std::unique_ptr<Workers>> workers_;
  bool is_disk_hung_ = false;
  std::vector<Task> awaiting_disk_;
};

}  // namespace pledger::sim
