#pragma once

#include <cstring>
#include <iosfwd>
#include <type_traits>

namespace pledger {

// A value with no formatter and no encoding, wiped when it dies. A review of where secrets go
// starts by searching for `reveal`.
template <class T>
class Secret {
  static_assert(std::is_trivially_copyable_v<T>);  // The wipe cannot reach the heap.

 public:
  Secret() = default;
  explicit Secret(const T& value) : value_(value) {}
  Secret(const Secret&) = default;
  Secret& operator=(const Secret&) = default;
  ~Secret() { explicit_bzero(&value_, sizeof value_); }

  const T& reveal() const { return value_; }
  friend void operator<<(std::ostream&, const Secret&) = delete;

 private:
  T value_{};
};

}  // namespace pledger
