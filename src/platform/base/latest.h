// A value that one thread replaces while others read it.
#pragma once

#include <memory>
#include <mutex>

namespace pledger {

// In place of std::atomic<std::shared_ptr>, whose load in GCC 12 unlocks with relaxed order, and so
// races with the next store.
template <class T>
class Latest {
 public:
  Latest() = default;
  explicit Latest(T value) { set(std::move(value)); }

  // Null until there is one.
  std::shared_ptr<const T> get() const {
    const std::scoped_lock lock(mutex_);
    return value_;
  }

  void set(T value) {
    auto other = std::make_shared<const T>(std::move(value));
    const std::scoped_lock lock(mutex_);
    value_.swap(other);  // The old one is destroyed after the lock is released.
  }

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<const T> value_;
};

}  // namespace pledger
