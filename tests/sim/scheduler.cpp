#include "sim/scheduler.h"

#include <algorithm>

namespace pledger::sim {
namespace {

constexpr uint64_t kMaxStepsInOneRun = 2'000'000;
constexpr int64_t kStartUnixMs = 1'800'000'000'000;
constexpr int64_t kMille = 1000;
constexpr int64_t kMaxDriftPerMille = 50;

}  // namespace

bool Scheduler::is_later(const Event& first, const Event& second) {
  return first.at != second.at ? first.at > second.at : first.order > second.order;
}

void Scheduler::add(Duration at, Process* owner, Task task) {
  events_.push_back({at, ++added_, owner, std::move(task)});
  std::ranges::push_heap(events_, is_later);
}

void Scheduler::drop_tasks_of(const Process* owner) {
  const auto dropped =
      std::ranges::partition(events_, [&](const Event& event) { return event.owner != owner; });
  // Their destructors may add events.
  const std::vector<Event> doomed(std::move_iterator(dropped.begin()),
                                  std::move_iterator(dropped.end()));
  events_.erase(dropped.begin(), dropped.end());
  std::ranges::make_heap(events_, is_later);
}

bool Scheduler::run_for(Duration span) {
  const Duration end = elapsed_ + span;
  for (const uint64_t limit = steps_ + kMaxStepsInOneRun;
       !events_.empty() && events_.front().at <= end; ++steps_) {
    if (steps_ == limit) return false;
    std::ranges::pop_heap(events_, is_later);
    Event event = std::move(events_.back());
    events_.pop_back();
    elapsed_ = event.at;
    running_ = event.owner;
    event.owner != nullptr ? event.owner->run(std::move(event.task)) : event.task();
  }
  running_ = nullptr;
  elapsed_ = end;
  return true;
}

class Process::Threads final : public Workers {
 public:
  Threads(Process& process, const Duration* slowest, bool in_order)
      : process_(process), slowest_(slowest), in_order_(in_order) {}

  void run(Task work) override {
    const Duration done_at = process_.scheduler_.elapsed() + process_.dice_.up_to(*slowest_);
    last_done_at_ = in_order_ ? std::max(last_done_at_, done_at) : done_at;
    process_.at(last_done_at_, std::move(work));
  }

 private:
  Process& process_;
  const Duration* slowest_;
  bool in_order_;
  Duration last_done_at_{};
};

Process::Process(Scheduler& scheduler, Dice& dice, std::string name)
    : scheduler_(scheduler),
      dice_(dice),
      name_(std::move(name)),
      origin_(dice.between(1s, 1000h)),
      rate_per_mille_(kMille - kMaxDriftPerMille + dice.below(2 * kMaxDriftPerMille + 1)),
      calendar_ms_(kStartUnixMs + dice.below(60'000)) {}

Instant Process::now() const { return origin_ + scheduler_.elapsed() * rate_per_mille_ / kMille; }

uint64_t Process::unix_time_ms() const { return calendar_ms_ + scheduler_.elapsed() / 1ms; }

void Process::after(Duration delay, Task task) {
  const Duration due = now() - origin_ + std::clamp<Duration>(delay, {}, 1000h);
  const Duration elapsed = (due * kMille + Duration(rate_per_mille_ - 1)) / rate_per_mille_;
  at(std::max(elapsed, scheduler_.elapsed()), std::move(task));
}

Workers& Process::add_workers(const Duration* slowest, bool in_order) {
  return *workers_.emplace_back(std::make_unique<Threads>(*this, slowest, in_order));
}

void Process::at(Duration elapsed, Task task) {
  if (is_alive_) scheduler_.add(elapsed, this, std::move(task));
}

void Process::run(Task task) { is_paused_ ? backlog_.push_back(std::move(task)) : task(); }

void Process::resume() {
  is_paused_ = false;
  Process* const caller = std::exchange(scheduler_.running_, this);
  for (Task& task : std::exchange(backlog_, {})) task();
  scheduler_.running_ = caller;
}

void Process::kill() {
  is_alive_ = false;
  backlog_.clear();
  scheduler_.drop_tasks_of(this);
}

}  // namespace pledger::sim
