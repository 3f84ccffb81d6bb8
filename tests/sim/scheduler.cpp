#include "sim/scheduler.h"

#include <algorithm>

namespace pledger::sim {
namespace {

constexpr uint64_t kMaxStepsInOneRun = 2'000'000;
constexpr int64_t kMille = 1000;
constexpr int64_t kMaxDriftPerMille = 50;

}  // namespace

bool Scheduler::run_for(Duration span) {
  const uint64_t limit = steps_ + kMaxStepsInOneRun;
  // It is asked once more than there are tasks.
  const bool is_stuck = loop_.run_until([&] { return steps_++ == limit; }, span);
  --steps_;
  return !is_stuck;
}

class Process::Threads final : public Workers {
 public:
  Threads(Process& process, const Duration* slowest, bool in_order, Uses uses)
      : process_(process), slowest_(slowest), in_order_(in_order), uses_(uses) {}

  void run(Task work) override {
    const Duration done_at = process_.scheduler_.elapsed() + process_.dice_.up_to(*slowest_);
    last_done_at_ = in_order_ ? std::max(last_done_at_, done_at) : done_at;
    if (uses_ == Uses::no_disk) return process_.at(last_done_at_, std::move(work));
    process_.at(last_done_at_,
                [this, work = std::move(work)]() mutable { process_.use_disk(std::move(work)); });
  }

 private:
  Process& process_;
  const Duration* slowest_;
  bool in_order_;
  Uses uses_;
  Duration last_done_at_{};
};

Process::Process(Scheduler& scheduler, Dice& dice, std::string name)
    : VirtualProcess(scheduler.loop_),
      scheduler_(scheduler),
      dice_(dice),
      name_(std::move(name)),
      origin_(dice.between(1s, 1000h)),
      rate_per_mille_(kMille - kMaxDriftPerMille + dice.below(2 * kMaxDriftPerMille + 1)),
      usual_error_ms_(dice.below(kUsualClockErrorMs)) {}

Instant Process::now() const { return origin_ + scheduler_.elapsed() * rate_per_mille_ / kMille; }

uint64_t Process::unix_time_ms() const { return VirtualProcess::unix_time_ms() + usual_error_ms_; }

void Process::after(Duration delay, Task task) {
  const Duration due = now() - origin_ + std::clamp<Duration>(delay, {}, 1000h);
  const Duration elapsed = (due * kMille + Duration(rate_per_mille_ - 1)) / rate_per_mille_;
  at(std::max(elapsed, scheduler_.elapsed()), std::move(task));
}

Workers& Process::add_workers(const Duration* slowest, bool in_order, Uses uses) {
  return *workers_.emplace_back(std::make_unique<Threads>(*this, slowest, in_order, uses));
}

void Process::use_disk(Task work) {
  if (!is_disk_hung_ && awaiting_disk_.empty()) return work();
  awaiting_disk_.push_back(std::move(work));
}

void Process::set_disk_hung(bool is_hung) {
  is_disk_hung_ = is_hung;
  post([this] {
    if (is_disk_hung_) return;
    for (Task& work : std::exchange(awaiting_disk_, {})) work();
  });
}

void Process::kill() {
  VirtualProcess::kill();
  awaiting_disk_.clear();
}

void Process::at(Duration elapsed, Task task) {
  after_in_world(elapsed - scheduler_.elapsed(), std::move(task));
}

void Process::execute(Task& task) {
  Process* const caller = std::exchange(scheduler_.running_, this);
  task();
  scheduler_.running_ = caller;
}

}  // namespace pledger::sim
