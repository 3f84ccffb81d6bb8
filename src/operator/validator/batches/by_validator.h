#pragma once

#include <atomic>
#include <deque>

#include "ledger/validator_set.h"

namespace pledger::validator {

// Every id that a ledger with this charter can ever have is below this.
inline size_t id_limit_of(const ledger::Charter& charter) {
  return std::max(charter.validators.size(), ledger::kMostValidatorsEver);
}

// One value for each validator that there has ever been. No value ever moves or ends, so any
// thread may read it, with no lock, while one thread changes it.
template <class Value>
class ByValidator {
 public:
  using Make = std::function<Value(const ledger::ValidatorInfo&)>;

  ByValidator(const ledger::Charter& charter, Make make)
      : make_(std::move(make)), by_id_(id_limit_of(charter)) {
    for (size_t id = 0; id < charter.validators.size(); ++id) put(id, charter.validators[id]);
    size_ = charter.validators.size();
  }

  size_t size() const { return size_; }
  const Value& operator[](size_t id) const { return by_id_[id].load()->value; }

  // A recovery may take ids back, and give them to others.
  void learn(const ledger::ValidatorSet& set) {
    for (size_t id = set.founders(); id < set.ever().size(); ++id) put(id, set.ever()[id].info);
    size_ = set.ever().size();
  }

 private:
  struct Made {
    Bytes info;
    Value value;
  };

  void put(size_t id, const ledger::ValidatorInfo& validator) {
    Bytes info = encode(validator);
    if (const Made* known = by_id_.at(id); known != nullptr && known->info == info) return;
    made_.push_back({std::move(info), make_(validator)});
    by_id_[id] = &made_.back();
  }

  Make make_;
  std::deque<Made> made_;
  std::vector<std::atomic<const Made*>> by_id_;
  std::atomic<size_t> size_ = 0;
};

}  // namespace pledger::validator
