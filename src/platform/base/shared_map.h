// An ordered map whose copies share memory until they differ.
#pragma once

#include <algorithm>
#include <boost/iterator/iterator_facade.hpp>
#include <memory>
#include <vector>

namespace pledger {

// The entries lie in sorted runs. A copy costs one pointer. The first change to a copy duplicates
// its list of runs, and each change at most one run. Copies may be used on different threads.
template <class Key, class Value>
class SharedMap {
 public:
  using Entry = std::pair<Key, Value>;

 private:
  using Run = std::vector<Entry>;  // Never empty.
  using Runs = std::vector<std::shared_ptr<Run>>;

 public:
  class Iterator : public boost::iterator_facade<Iterator, const Entry, std::forward_iterator_tag> {
   public:
    Iterator() = default;

   private:
    friend SharedMap;
    friend boost::iterator_core_access;

    explicit Iterator(const std::shared_ptr<Run>* run, size_t index = 0)
        : run_(run), index_(index) {}
    const Entry& dereference() const { return (**run_)[index_]; }
    bool equal(const Iterator& other) const { return run_ == other.run_ && index_ == other.index_; }
    void increment() {
      if (++index_ == (*run_)->size()) leave_run();
    }
    void leave_run() { *this = Iterator(run_ + 1); }

    const std::shared_ptr<Run>* run_ = nullptr;
    size_t index_ = 0;
  };

  size_t size() const { return runs_ ? size_ : 0; }
  bool empty() const { return size() == 0; }
  Iterator begin() const { return runs_ ? Iterator(runs_->data()) : Iterator(); }
  Iterator end() const { return runs_ ? Iterator(runs_->data() + runs_->size()) : Iterator(); }

  Iterator lower_bound(const auto& key) const {
    if (empty()) return end();
    const auto [run, index] = place_of(key);
    return index < (*runs_)[run]->size() ? Iterator(&(*runs_)[run], index) : end();
  }

  // Null if there is none. Valid until this copy changes.
  const Value* find(const auto& key) const {
    const Iterator found = lower_bound(key);
    return found != end() && found->first == key ? &found->second : nullptr;
  }

  // Returns whether the key is new.
  bool put(Key key, Value value) {
    if (empty()) {
      runs_ = std::make_shared<Runs>(1, std::make_shared<Run>());
      size_ = 0;
    }
    const auto [at, index] = empty() ? Place{} : place_of(key);
    Run& run = own(own(runs_)[at]);
    if (index < run.size() && run[index].first == key) {
      run[index].second = std::move(value);
      return false;
    }
    run.emplace(run.begin() + index, std::move(key), std::move(value));
    ++size_;
    if (run.size() == kLongestRun) split(at);
    return true;
  }

  void erase(const auto& key) {
    if (find(key) == nullptr) return;
    const auto [at, index] = place_of(key);
    Run& run = own(own(runs_)[at]);
    run.erase(run.begin() + index);
    --size_;
    if (run.empty()) runs_->erase(runs_->begin() + at);
  }

  // Calls `visit(key, value)` in key order for each entry that is not the same in `earlier`, with a
  // null value for one that is gone. It passes over the runs that the two share.
  void for_each_change_since(const SharedMap& earlier, auto visit) const {
    if (runs_ == earlier.runs_) return;
    for (Iterator old = earlier.begin(), now = begin(); old != earlier.end() || now != end();) {
      if (old != earlier.end() && now != end() && *old.run_ == *now.run_) {
        old.leave_run();
        now.leave_run();
      } else if (now == end() || (old != earlier.end() && old->first < now->first)) {
        visit(old->first, static_cast<const Value*>(nullptr));
        ++old;
      } else {
        const bool was_there = old != earlier.end() && old->first == now->first;
        if (!was_there || old->second != now->second) visit(now->first, &now->second);
        if (was_there) ++old;
        ++now;
      }
    }
  }

 private:
  static constexpr size_t kLongestRun = 128;

  struct Place {
    size_t run = 0;
    size_t index = 0;
  };

  // Where the key is, or would go. The map must not be empty.
  Place place_of(const auto& key) const {
    const auto is_before = [&](const Entry& entry) { return entry.first < key; };
    // Keys often come in order.
    if (is_before(runs_->back()->back())) return {runs_->size() - 1, runs_->back()->size()};
    const auto run = std::partition_point(runs_->begin(), runs_->end() - 1,
                                          [&](const auto& one) { return is_before(one->back()); });
    const auto entry = std::ranges::partition_point(**run, is_before);
    return {static_cast<size_t>(run - runs_->begin()),
            static_cast<size_t>(entry - (*run)->begin())};
  }

  template <class T>
  static T& own(std::shared_ptr<T>& shared) {
    if (shared.use_count() > 1) shared = std::make_shared<T>(*shared);
    // Taking a reference orders our writes after the reads of a copy that another thread dropped.
    const std::shared_ptr<T> reference = shared;
    return *shared;
  }

  void split(size_t at) {
    const std::shared_ptr<Run> full = (*runs_)[at];
    const auto first = std::make_move_iterator(full->begin());
    const auto middle = first + kLongestRun / 2;
    (*runs_)[at] = std::make_shared<Run>(first, middle);
    runs_->insert(runs_->begin() + at + 1, std::make_shared<Run>(middle, first + kLongestRun));
  }

  std::shared_ptr<Runs> runs_;
  size_t size_ = 0;
};

}  // namespace pledger
