#pragma once

#include <random>
#include <vector>

#include "base/loop.h"

namespace pledger::sim {

using namespace std::chrono_literals;

// The standard distributions differ between libraries, and a seed must replay anywhere.
class Dice {
 public:
  explicit Dice(uint64_t seed) : generator_(seed) {}

  uint64_t next() { return generator_(); }
  uint64_t below(uint64_t bound) { return next() % bound; }
  bool one_in(uint64_t odds) { return below(odds) == 0; }
  bool percent(unsigned chance) { return chance > 0 && below(100) < chance; }
  Duration up_to(Duration most) { return Duration(below(most.count() + 1)); }
  Duration between(Duration least, Duration most) { return least + up_to(most - least); }

  template <class T>
  T any_of(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }
  template <class List>
  auto& pick(List& list) {
    return list[below(list.size())];
  }

 private:
  std::mt19937_64 generator_;
};

}  // namespace pledger::sim
