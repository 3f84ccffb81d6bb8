// Time and threads as the validator and the wallet see them. A server passes real ones (net/),
// and a test or the simulator passes virtual ones (testing/), so both run the same code.
#pragma once

#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>

#include <chrono>
#include <cstdint>
#include <memory>
#include <utility>

namespace pledger {

using Duration = std::chrono::microseconds;
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;
template <class... Args>
using Callback = absl::AnyInvocable<void(Args...)>;
using Task = Callback<>;

// Keeps a task that waits for its time. Dropping it calls the task off.
using Timer = std::shared_ptr<void>;

// Runs tasks one at a time. Any thread may call `post` and `now`, and only a task the rest.
class Loop {
 public:
  virtual ~Loop() = default;
  virtual Instant now() const = 0;
  // The calendar, for display. It may jump, so nothing is timed by it.
  virtual uint64_t unix_time_ms() const = 0;
  virtual void post(Task task) = 0;
  virtual void after(Duration delay, Task task) = 0;
  // As `after`, for a task that is usually called off. A real loop then does not wake for it.
  [[nodiscard]] virtual Timer start_timer(Duration delay, Task task) {
    Timer timer = std::make_shared<bool>();
    after(delay, [kept = std::weak_ptr(timer), task = std::move(task)]() mutable {
      if (!kept.expired()) task();
    });
    return timer;
  }
  // How long tasks have lately had to wait for their turn, since the loop is busy or its machine is
  // short of cores.
  virtual Duration lag() const { return {}; }
  // Runs `work` at once, on any thread, as a part of whatever runs on this loop. So a hosted
  // wallet's loop also catches the mistakes that it makes when something shared calls it back.
  virtual void contain(absl::FunctionRef<void()> work) { work(); }
};

// Runs slow or blocking work off a loop. Thread-safe. With one thread, work runs in order.
class Workers {
 public:
  virtual ~Workers() = default;
  virtual void run(Task work) = 0;
};

// Runs `work()` on `workers`, then `done(its result)` on `loop`.
template <class Work, class Done>
void offload(Workers& workers, Loop& loop, Work work, Done done) {
  workers.run([&loop, work = std::move(work), done = std::move(done)]() mutable {
    loop.post([result = work(), done = std::move(done)]() mutable { done(std::move(result)); });
  });
}

// A member that turns its owner's callbacks into no-ops once the owner is gone. The owner must be
// destroyed on the loop that runs them.
class Lifetime {
 public:
  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;

  template <class F>
  auto guard(F callback) const {
    return [alive = std::weak_ptr(alive_), callback = std::move(callback)](auto&&... args) mutable {
      if (!alive.expired()) callback(std::forward<decltype(args)>(args)...);
    };
  }

 private:
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
};

}  // namespace pledger
