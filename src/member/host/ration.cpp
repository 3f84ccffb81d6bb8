#include "host/ration.h"

namespace pledger::host {

void Ration::run(Task work) {
  std::unique_lock lock(state_->mutex);
  if (state_->is_stopped) return;
  state_->waiting.push_back(std::move(work));
  if (state_->turns_left == 0) return;
  --state_->turns_left;
  lock.unlock();
  state_->pool.run(std::bind_front(take_turn, state_));
}

void Ration::take_turn(const std::shared_ptr<State>& state) {
  std::unique_lock lock(state->mutex);
  if (!state->waiting.empty()) {
    Task work = std::move(state->waiting.front());
    state->waiting.pop_front();
    ++state->running;
    lock.unlock();
    std::exchange(work, nullptr)();
    lock.lock();
    --state->running;
    state->ended.notify_all();
  }
  if (state->waiting.empty()) return void(++state->turns_left);
  lock.unlock();
  state->pool.run(std::bind_front(take_turn, state));
}

bool Ration::is_idle() const {
  const std::scoped_lock lock(state_->mutex);
  return state_->running == 0 && state_->waiting.empty();
}

void Ration::stop() {
  std::deque<Task> dropped;
  std::unique_lock lock(state_->mutex);
  state_->is_stopped = true;
  dropped.swap(state_->waiting);
  state_->ended.wait(lock, [this] { return state_->running == 0; });
}

}  // namespace pledger::host
