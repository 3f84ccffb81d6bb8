#include "net/detail/timer.h"

#include "net/detail/reactor.h"

namespace pledger::net {

struct Timer::State {
  explicit State(asio::io_context& context) : timer(context) {}
  AsioTimer timer;
  uint64_t round = 0;  // Asio cannot cancel a wait that has already expired.
};

Timer::Timer(EventLoop& loop) : state_(std::make_shared<State>(loop.reactor().context)) {}

Timer::~Timer() = default;

void Timer::start(Duration delay, Task task) {
  state_->timer.expires_after(delay);
  state_->timer.async_wait([weak = std::weak_ptr(state_), round = ++state_->round,
                            task = std::move(task)](ErrorCode) mutable {
    if (const auto state = weak.lock(); state && state->round == round) task();
  });
}

}  // namespace pledger::net
