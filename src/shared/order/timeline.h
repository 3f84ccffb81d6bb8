// A value that entries of the log change, as of each index from the log's base on.
#pragma once

#include <algorithm>
#include <map>

#include "base/check.h"
#include "order/types.h"

namespace pledger::order {

template <class Value>
class Timeline {
 public:
  explicit Timeline(Index base = 0, Value value = {}) : values_{{base, std::move(value)}} {}

  const Value& newest() const { return values_.rbegin()->second; }
  Index changed_at() const { return values_.rbegin()->first; }  // Or the base, if that is later.
  const Value& at(Index index) const {
    PLEDGER_CHECK(index >= values_.begin()->first);
    return std::prev(values_.upper_bound(index))->second;
  }
  template <class Test>
  bool was_ever(Test test) const {
    return std::ranges::any_of(values_, [&](const auto& one) { return test(one.second); });
  }

  void set(Index index, Value value) { values_[index] = std::move(value); }
  void truncate_from(Index index) {
    PLEDGER_CHECK(index > values_.begin()->first);
    values_.erase(values_.lower_bound(index), values_.end());
  }
  void compact(Index base) {
    set(base, at(base));
    values_.erase(values_.begin(), values_.find(base));
  }

 private:
  std::map<Index, Value> values_;
};

}  // namespace pledger::order
