#pragma once

#include <memory>
#include <span>

namespace pledger {

// Zeroed, and aligned to a cache line. Much of it lies in huge pages: where access is random, each
// one would otherwise miss the TLB as well as the cache.
std::shared_ptr<void> allocate_large(size_t bytes);

// For a type whose zero bytes are a value. Copies share their items.
template <class T>
class LargeArray {
 public:
  LargeArray() = default;
  explicit LargeArray(size_t count) : memory_(allocate_large(count * sizeof(T))), count_(count) {}
  std::span<T> items() const { return {static_cast<T*>(memory_.get()), count_}; }

 private:
  std::shared_ptr<void> memory_;
  size_t count_ = 0;
};

}  // namespace pledger
