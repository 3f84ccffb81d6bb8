#pragma once

#include <atomic>

#include "ledger/validator_set.h"

namespace pledger::validator {

// Every id that a ledger with this charter can ever have is below this.
inline size_t id_limit_of(const ledger::Charter& charter) {
  return std::max(charter.validators.size(), ledger::kMostValidatorsEver);
}

// One value for each validator that there has ever been. It only grows and its values never move,
// so any thread may read it, with no lock, while one thread adds to it.
template <class Value>
class ByValidator {
 public:
  explicit ByValidator(const ledger::Charter& charter) : values_(id_limit_of(charter)) {}

  size_t size() const { return size_; }
  const Value& operator[](size_t id) const { return *values_[id]; }

  void add(Value value) {
    values_.at(size_).emplace(std::move(value));
    ++size_;
  }

 private:
  std::vector<std::optional<Value>> values_;
  std::atomic<size_t> size_ = 0;
};

}  // namespace pledger::validator
