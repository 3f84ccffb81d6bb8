#pragma once

#include <cstdint>
#include <memory>
#include <span>

namespace pledger {

enum class Placement : uint8_t {
  apart,  // For one that lives long. In the heap it would pin the gaps that others leave around it.
  warm,   // In warm memory, if the process has that. Fresh pages would stall its first user.
};

// Zeroed, and aligned to a cache line. Much of it lies in huge pages: where access is random, each
// one would otherwise miss the TLB as well as the cache.
std::shared_ptr<void> allocate_large(size_t bytes, Placement placement);

// For a type whose zero bytes are a value. Copies share their items.
template <class T>
class LargeArray {
 public:
  LargeArray() = default;
  LargeArray(size_t count, Placement placement)
      : memory_(allocate_large(count * sizeof(T), placement)), count_(count) {}
  std::span<T> items() const { return {static_cast<T*>(memory_.get()), count_}; }

 private:
  std::shared_ptr<void> memory_;
  size_t count_ = 0;
};

}  // namespace pledger
