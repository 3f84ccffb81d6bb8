#include "net/event_loop.h"

#include <boost/asio/post.hpp>
#include <future>

#include "base/clocks.h"
#include "net/detail/reactor.h"
#include "net/detail/thread_name.h"

namespace pledger::net {
namespace {

Instant on_timers_clock(AsioTimer::time_point time) { return std::chrono::floor<Duration>(time); }

// The pending wait owns it.
class Countdown {
 public:
  Countdown(Reactor& reactor, Duration delay)
      : reactor_(reactor), timer_(reactor.context, std::max(delay, Duration{})) {
    const std::scoped_lock lock(reactor_.deadlines_mutex);
    deadline_ = reactor_.deadlines.insert(timer_.expiry());
  }

  // Asio runs the handler of a cancelled wait too.
  static void wait(const std::shared_ptr<Countdown>& self, auto handler) {
    self->timer_.async_wait([self, handler = std::move(handler)](ErrorCode cancelled) mutable {
      self->end(cancelled.failed());
      handler();
    });
  }

  void cancel() { timer_.cancel(); }

 private:
  // Asio leaves the kernel's timer set for a cancelled wait, and sets it only for a new wait that
  // is the earliest. A needless waking costs as much as fifty settings.
  void end(bool is_cancelled) {
    const std::scoped_lock lock(reactor_.deadlines_mutex);
    auto& deadlines = reactor_.deadlines;
    AsioTimer& next = reactor_.next_deadline;
    constexpr AsioTimer::duration kLead(1);
    const bool is_set = deadline_ == deadlines.begin() || next.expiry() == *deadline_ - kLead;
    if (!is_cancelled) {
      const Instant now = on_timers_clock(AsioTimer::clock_type::now());
      reactor_.lag.on_timer(now, now - on_timers_clock(*deadline_));
    }
    deadlines.erase(deadline_);
    if (!is_cancelled || !is_set) return;
    next.expires_at(deadlines.empty() ? AsioTimer::time_point::max() : *deadlines.begin() - kLead);
    next.async_wait([](ErrorCode) {});
  }

  Reactor& reactor_;
  AsioTimer timer_;
  std::multiset<AsioTimer::time_point>::iterator deadline_;
};

}  // namespace

EventLoop::EventLoop(const std::string& thread_name, Duration rest)
    : reactor_(std::make_unique<Reactor>()), thread_([this, thread_name, rest] {
        name_this_thread(thread_name);
        run(rest);
      }) {}

EventLoop::~EventLoop() { stop(); }

void EventLoop::run(Duration rest) {
  asio::io_context& context = reactor_->context;
  while (rest > Duration{} && context.run_one() > 0) {
    context.poll();
    std::this_thread::sleep_for(rest);
  }
  context.run();
}

Instant EventLoop::now() const {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);  // The steady clock stands still while the machine sleeps.
  return Instant(std::chrono::seconds(time.tv_sec) +
                 std::chrono::duration_cast<Duration>(std::chrono::nanoseconds(time.tv_nsec)));
}

uint64_t EventLoop::unix_time_ms() const { return wall_clock_ms(); }

void EventLoop::post(Task task) {
  if (!reactor_->stopped) asio::post(reactor_->context, std::move(task));
}

void EventLoop::after(Duration delay, Task task) {
  if (reactor_->stopped) return;
  Countdown::wait(std::make_shared<Countdown>(*reactor_, delay), std::move(task));
}

// The pending wait owns the timer, so the result may outlive this loop.
Timer EventLoop::start_timer(Duration delay, Task task) {
  if (reactor_->stopped) return nullptr;
  auto timer = std::make_shared<Countdown>(*reactor_, delay);
  Timer handle(this, [weak = std::weak_ptr(timer)](void*) {
    if (const auto pending = weak.lock()) pending->cancel();
  });
  Countdown::wait(timer, [kept = std::weak_ptr(handle), task = std::move(task)]() mutable {
    if (!kept.expired()) task();
  });
  return handle;
}

Duration EventLoop::lag() const {
  const Instant now = on_timers_clock(AsioTimer::clock_type::now());
  const std::scoped_lock lock(reactor_->deadlines_mutex);
  const auto& deadlines = reactor_->deadlines;
  return reactor_->lag.with_overdue(
      now, deadlines.empty() ? Duration{} : now - on_timers_clock(*deadlines.begin()));
}

void EventLoop::call(Task task) {
  if (reactor_->context.get_executor().running_in_this_thread()) return task();
  std::unique_lock lock(reactor_->stop_mutex);
  if (reactor_->stopped) {
    lock.unlock();
    return task();
  }
  std::packaged_task<void()> packaged(std::move(task));
  std::future<void> finished = packaged.get_future();
  post(std::move(packaged));
  finished.get();
}

void EventLoop::stop() {
  const std::lock_guard lock(reactor_->stop_mutex);
  reactor_->stopped = true;
  reactor_->context.stop();
  if (thread_.joinable()) thread_.join();
}

}  // namespace pledger::net
